# Four regions on one machine, with no delay between them, and no passwords. In this folder:
#
#   for node in us-east us-west eu ap; do      # once, for a new cluster
#     docker compose run --rm $node form --config /etc/waybill/cluster.toml --name $node
#   done
#   docker compose up --detach
#   redis-cli -p 7000 RPUSH jobs a b
name: waybill

x-node: &node
  build: { context: ../.., dockerfile: deploy/container/Dockerfile }
  read_only: true
  cap_drop: [ALL]
  # A node may wait 60 s for its clients, and then takes up to 8 s to leave.
  stop_grace_period: 75s
  ulimits: { nofile: 65536, core: 0 }

services:
  us-east:
    <<: *node
    command: [node, --config, /etc/waybill/cluster.toml, --name, us-east]
    volumes: ["./cluster.toml:/etc/waybill/cluster.toml:ro", "us-east:/var/lib/waybill"]
    ports: ["127.0.0.1:7000:6379", "127.0.0.1:7100:6381"]
  us-west:
    <<: *node
    command: [node, --config, /etc/waybill/cluster.toml, --name, us-west]
    volumes: ["./cluster.toml:/etc/waybill/cluster.toml:ro", "us-west:/var/lib/waybill"]
    ports: ["127.0.0.1:7001:6379", "127.0.0.1:7101:6381"]
  eu:
    <<: *node
    command: [node, --config, /etc/waybill/cluster.toml, --name, eu]
    volumes: ["./cluster.toml:/etc/waybill/cluster.toml:ro", "eu:/var/lib/waybill"]
    ports: ["127.0.0.1:7002:6379", "127.0.0.1:7102:6381"]
  ap:
    <<: *node
    command: [node, --config, /etc/waybill/cluster.toml, --name, ap]
    volumes: ["./cluster.toml:/etc/waybill/cluster.toml:ro", "ap:/var/lib/waybill"]
    ports: ["127.0.0.1:7003:6379", "127.0.0.1:7103:6381"]

volumes:
  us-east:
  us-west:
  eu:
  ap:
