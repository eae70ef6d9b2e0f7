# Each shard archives itself
