name: Test

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - run: scripts/test

  dependencies:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: cargo install --locked cargo-deny
      - run: cargo deny check

  # Each run takes seeds that no earlier run has had. A failure names its seed, which replays.
  attack:
    if: github.event_name == 'schedule' || github.event_name == 'workflow_dispatch'
    runs-on: ubuntu-24.04
    timeout-minutes: 300
    strategy:
      fail-fast: false
      matrix:
        command:
          - cargo run --release -p waybill-sim -- order --from "$FIRST_SEED" --seeds 300000
          - cargo run --release -p waybill-sim -- order --from "$FIRST_SEED" --seeds 100000 --operator
          - cargo run --profile sweep -p waybill-sim -- cluster --from "$FIRST_SEED" --seeds 20000 --keep-going
          - WAYBILL_JITTER=${{ github.run_number }} cargo test -p waybill-sim --features mutations
          - cargo run --release -- check --duration 30m
          - scripts/resends
          - scripts/queues setups
          - cargo install --locked cargo-fuzz && scripts/fuzz 600
    env:
      FIRST_SEED: ${{ github.run_number }}000000
    steps:
      - uses: actions/checkout@v4
      - run: ${{ matrix.command }}
