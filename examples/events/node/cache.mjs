// node-redis's client-side cache: cache.mjs plain|cluster NEAR FAR
import assert from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, createCluster } from "redis";

const [mode, near, far] = process.argv.slice(2);

async function connect(address, options) {
  const url = `redis://${address}`;
  const client =
    mode === "cluster" ? createCluster({ rootNodes: [{ url }], ...options }) : createClient({ url, ...options });
  await client.connect();
  return client;
}

const reader = await connect(near, { RESP: 3, clientSideCache: {} });
const writer = await connect(far, {});
for (let number = 0; number < 8; number++) {
  const key = `node-redis:${mode}:${number}`;
  await writer.set(key, "old");
  assert.equal(await reader.get(key), "old");
  const hits = reader.clientSideCache.stats().hitCount;
  await reader.get(key);
  assert.equal(reader.clientSideCache.stats().hitCount, hits + 1, "it was not cached");
  await writer.set(key, "new");
  const deadline = Date.now() + 30_000;
  while ((await reader.get(key)) !== "new") {
    assert(Date.now() < deadline, "the old value stays");
    await sleep(1);
  }
}
await Promise.all([reader.close(), writer.close()]);
