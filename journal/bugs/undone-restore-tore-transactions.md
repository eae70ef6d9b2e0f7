# An undone restore of one shard tore acknowledged transactions

**Fixed** where the other shards run during the restore, or stop on the same nodes. Otherwise `undo-restore` names the keys, and exits with 1. Found by an independent test of the operator's tools.

**How it showed.** A loaded shard was stopped, restored with `--shard`, started, and the restore was undone. 22 of 24 pairs of accounts no longer added up, and every command had exited with 0.

**Cause.** The stopped shard had holds that were not yet released. The restored shard answered their releases, so the decider forgot its decisions. The undo brought the holds back, and they ended with no write. Intents and their pledges went the same way.

**Fix.** [Verdicts are kept with the folder](../kept-verdicts.md) that is set aside, and its replicas log them before they serve.

**Cost.** The first start after an undo takes two commits longer. `undo-restore` reads the folder that it puts back, and takes three seconds to ask any running shards, since its own undo can be undone.

**Tests.** `crates/waybill/tests/disks/verdicts.rs`, `a_shard_that_is_put_back_has_its_verdicts_or_names_the_keys_that_lack_them` and `an_intent_that_is_put_back_ends_as_the_other_shards_has` in `crates/machine`.
