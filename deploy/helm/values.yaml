# docs/install.md has the steps, and the secret that each region needs.

# Build it from deploy/container/Dockerfile, and push it to a registry of yours.
image: ""

# True for the first install of a new cluster, and never again. The chart then only makes the
# volumes and runs `waybill form` on them. It starts no node, so this cannot be left on by mistake.
form: false

# The regions that run in this Kubernetes cluster, with the numbers of hosts and spares that `waybill init`
# was given for each. Give each a nodeSelector, such as {topology.kubernetes.io/zone: us-east-1a}.
regions:
  - { name: us-east, nodes: 1, spares: 0, nodeSelector: {} }
  - { name: us-west, nodes: 1, spares: 0, nodeSelector: {} }
  - { name: eu, nodes: 1, spares: 0, nodeSelector: {} }
  - { name: ap, nodes: 1, spares: 0, nodeSelector: {} }

# Nodes that do not start, such as [eu-2, ap-2]. A new pod of one waits in its container `hold`, where
# you can run `form`, `restore` and the other commands for a stopped node. It goes on once you take it out.
held: []

# Set this if `waybill init` was given --http-login.
httpLogin: false

# A secret whose entries the nodes get as variables, such as AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY
# and AWS_REGION for the archive. See docs/backups.md.
envSecret: ""

# These suit the default limits.max_memory of 8 GiB. See "Sizing" in docs/operations.md.
resources:
  requests: { cpu: 2, memory: 17Gi }
  limits: { memory: 17Gi }
storage:
  size: 20Gi
  className: ""
