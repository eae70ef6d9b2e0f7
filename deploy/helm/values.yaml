# docs/reference/kubernetes.md has the steps, and the secret that each region needs.

# Build it from deploy/container/Dockerfile, and push it to a registry of yours.
image: ""

# True for the first install of a new cluster, and never again. The chart then only makes the
# volumes and runs `waybill form` on them. It starts no node, so this cannot be left on by mistake.
form: false

# The regions that run in this Kubernetes cluster, with the numbers of hosts, spares and gateways that `waybill init`
# was given for each. A region that has gateways sends its Service's clients to those alone.
# Give each a nodeSelector, such as {topology.kubernetes.io/zone: us-east-1a}.
regions:
  - { name: us-east, nodes: 1, spares: 0, gateways: 0, nodeSelector: {} }
  - { name: us-west, nodes: 1, spares: 0, gateways: 0, nodeSelector: {} }
  - { name: eu, nodes: 1, spares: 0, gateways: 0, nodeSelector: {} }
  - { name: ap, nodes: 1, spares: 0, gateways: 0, nodeSelector: {} }
  # The region of `waybill init --log-only`, if there is one. See docs/reference/fifth-voter.md.
  # - { name: us-central, nodes: 1, logOnly: true, nodeSelector: {} }

# Nodes that do not start, such as [eu-2, ap-2]. A new pod of one waits in its container `hold`, where
# you can run `form`, `restore` and the other commands for a stopped node. It goes on once you take it out.
held: []

# With /ready/reads, the Service of a region that is cut off keeps its nodes, so new connections can wait under a hold or read stale data.
# With /ready it refuses them, which suits only clients that then go to another region.
readiness: /ready/reads

# Set this if `waybill init` was given --http-login.
httpLogin: false

# A secret whose entries the nodes get as variables, such as AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY
# and AWS_REGION for the archive. See docs/backups.md.
envSecret: ""

# For the nodes that are only gateways. They keep no data, but for a few small files.
gatewayResources:
  requests: { cpu: 2, memory: 2Gi }
  limits: { memory: 4Gi }

# These suit the default limits.max_memory of 8 GiB. See "Sizing" in docs/operations.md.
resources:
  requests: { cpu: 2, memory: 17Gi }
  limits: { memory: 17Gi }
storage:
  # The archive's spool takes only what is left over. Add room for it to outlast a long outage of the store.
  size: 20Gi
  className: ""

# The same for the nodes of a region with `logOnly`. These suit four shards on each.
logOnly:
  resources:
    requests: { cpu: 1, memory: 2Gi }
    limits: { memory: 2Gi }
  storageSize: 50Gi
