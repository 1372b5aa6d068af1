# A cluster of three nodes on one machine. docs/deployment.md has the steps to run it.

name: chainfill

x-node: &node
  build:
    context: ..
    dockerfile: deploy/Dockerfile
  # CHAINFILL_SECRET, and the variables that the config reads.
  env_file: chainfill.env
  # Reaps the children of a process that was killed.
  init: true
  restart: unless-stopped
  stop_grace_period: 30s

x-config: &config
  type: bind
  source: ./config
  target: /etc/chainfill
  read_only: true

# By default, each node would size its workers and its cache for the whole machine.
services:
  alpha:
    <<: *node
    command: >-
      node /etc/chainfill/chainfill.toml --name alpha --peers alpha,beta,gamma --bind 0.0.0.0
      --workers 2 --cache-gib 10
    ports: ["127.0.0.1:8080:8080"]
    volumes: [*config, "alpha:/var/lib/chainfill"]
  beta:
    <<: *node
    command: >-
      node /etc/chainfill/chainfill.toml --name beta --peers alpha,beta,gamma --bind 0.0.0.0
      --workers 2 --cache-gib 10
    ports: ["127.0.0.1:8081:8080"]
    volumes: [*config, "beta:/var/lib/chainfill"]
  gamma:
    <<: *node
    command: >-
      node /etc/chainfill/chainfill.toml --name gamma --peers alpha,beta,gamma --bind 0.0.0.0
      --workers 2 --cache-gib 10
    ports: ["127.0.0.1:8082:8080"]
    volumes: [*config, "gamma:/var/lib/chainfill"]

volumes:
  alpha:
  beta:
  gamma:
