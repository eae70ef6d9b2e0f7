# Upgrading a running cluster

**Decision, which stands:** each replica announces its release's level in the log, and a command runs only once the lowest
announced level has it.

## The problem

The log holds commands and not their effects. A replica that lacks a command answers with an error and changes nothing, while its
peers apply it, so one early use of a new command would make the replicas differ for good. The only protection was a sentence
in CONTRIBUTING.md. The problem was found by reading, since there has been no upgrade between releases yet.

## Options

Only the last was built, and none was timed.

| Option | Why not |
|---|---|
| Nodes exchange levels in their hellos, and gateways refuse new commands | A gateway cannot see what a script will call. A gateway that restarts while one node is down would also refuse commands that the data already depends on |
| The operator raises the level with a command, as in Kafka | It is one more step to forget, and the command must still check every node. It would let an operator go back after a complete upgrade, which the chosen design does not |
| Announcements in the log | Chosen. The level changes at one place in the order, so every replica and every replay agrees on it |

An old replica must give the same reply as a new one, since replies are replicated too. So the new one looks commands up *as of
the level in force*, and both treat the command as unknown.

## The test

An environment variable that hides a command would have tested one program against itself. `scripts/upgrade-test` builds a second
program, with one more command, and upgrades a running cluster node by node, with one step back on the way.

## What is left for the release that needs it

A level covers commands. A release that adds a type of value must also keep a slot from moving to a shard of a lower level.
