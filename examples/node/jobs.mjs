// A job queue on Waybill with ioredis. Usage: node jobs.mjs [--plain] NODE [NODE ...]
//
// A NODE is HOST:PORT, or cluster:HOST:PORT,HOST:PORT,... with the cluster addresses of one region.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const JOBS = 40;
// The {tag} keeps these keys in one slot, so that a job can move between them atomically.
const TAG = "{jobs-node}";
const [READY, TAKEN] = [`${TAG}:ready`, `${TAG}:taken`];
const LEASE_MS = 10_000;

function connect(address) {
  const [, addresses] = address.split("cluster:");
  const client = addresses ? connectToCluster(addresses.split(",")) : connectToNode(address);
  return client.on("error", () => {}); // Each command reports its own error.
}

function connectToNode(address) {
  return new Redis(`redis://${address}`, {
    // By default ioredis sends unanswered commands again when it reconnects, which would push a
    // job twice, or pop two and return one. The timeout fails those commands instead.
    autoResendUnfulfilledCommands: false,
    commandTimeout: 5000,
    // Otherwise a pop that times out while there is no connection is still sent later, and the job
    // that it takes is discarded.
    enableOfflineQueue: false,
  });
}

function connectToCluster(addresses) {
  return new Redis.Cluster(addresses, {
    // By default it sends a command again when its connection closes.
    retryDelayOnFailover: 0,
    // Not commandTimeout. A pop that has timed out would be sent again after TRYAGAIN, and the
    // job that it then took would be discarded.
    redisOptions: { socketTimeout: 5000 },
    // Otherwise a repeat could wait for longer than WB.ONCE remembers its id.
    enableOfflineQueue: false,
    // No node sends MOVED, so only this brings it back to a node that has returned.
    slotsRefreshInterval: 5000,
  });
}

function send(client, [name, ...args]) {
  const command = new Redis.Command(name, args, { replyEncoding: "utf8" });
  // A cluster client chooses the node by this argument.
  if (name === "WB.ONCE") command.getKeys = () => [args[2]];
  if (name === "WB.TAKE") command.getKeys = () => [args[0]];
  return client.sendCommand(command);
}

const retry = (client, ...command) => repeat(() => send(client, command));

// Makes a request until it is answered. Only for one that is harmless to repeat.
async function repeat(request) {
  const deadline = Date.now() + 60_000; // Well within the five minutes that WB.ONCE remembers.
  for (;;) {
    try {
      return await request();
    } catch (error) {
      const passing = error.name !== "ReplyError" || /^(TRYAGAIN|UNKNOWN)/.test(error.message);
      if (!passing || Date.now() > deadline) throw error;
      await sleep(200);
    }
  }
}

// Gives a write an id, with which it runs exactly once however often it is sent.
const once = (...command) => ["WB.ONCE", TAG + randomUUID(), ...command];

async function produce(client) {
  // A transaction may span shards, but a cluster client would refuse to send it.
  const job = `${client.isCluster ? TAG : "job"}:${randomUUID()}`;
  const save = once("HSET", job, "state", "queued", "to", "someone@example.com");
  const push = once("RPUSH", READY, job);
  if (client.isCluster) {
    // It might send a pipeline's parts side by side.
    await retry(client, ...save);
    await retry(client, ...push);
  } else {
    await repeat(() => enqueue(client, save, push));
  }
  return job;
}

// In a pipeline both take one commit, and the push fails if the save does.
async function enqueue(client, save, push) {
  const replies = await client.pipeline().call(...save).call(...push).exec();
  for (const [error] of replies) if (error) throw error;
}

// Each worker has a connection of its own: ioredis puts all commands on one, and they would wait
// behind the blocking pop.
async function work(address, stop) {
  const client = connect(address);
  while (!stop.aborted) {
    // If the reply is lost or this worker dies, the job comes back when its lease ends.
    const taken = await retry(client, "WB.TAKE", READY, TAKEN, LEASE_MS, "BLOCK", 1000);
    for (const [token, job] of taken ?? []) {
      // The hash was written in another region, but before the push, so it can be seen here.
      assert.equal(await retry(client, "HGET", job, "to"), "someone@example.com");
      await repeat(() => book(client, token, job));
    }
  }
  await client.quit();
}

async function book(client, token, job) {
  const transaction = client.multi().call("WB.DONE", TAKEN, token);
  try {
    await transaction.hincrby(job, "runs", 1).hset(job, "state", "done").exec();
  } catch (error) {
    // It was booked already, or another worker has it now. Nothing has changed.
    if (!error.message.includes("STALE")) throw error;
  }
}

// Prints jobs until it pops "stop". One whose reply is lost goes to the unclaimed ledger.
async function workPlainly(address) {
  const client = connect(address);
  for (;;) {
    // A repeat is a new pop, so it needs no WB.ONCE.
    const popped = await retry(client, "BLPOP", `${TAG}:plain`, 1);
    if (popped === null) continue;
    if (popped[1] === "stop") return client.quit();
    console.log(popped[1]);
    await sleep(200); // The real work goes here.
  }
}

async function runBatch(writer, reader) {
  const jobs = await Promise.all(Array.from({ length: JOBS }, () => produce(writer)));
  for (const job of jobs) {
    while ((await retry(reader, "HGET", job, "state")) !== "done") await sleep(50);
  }
  return jobs;
}

async function main(addresses) {
  const stop = new AbortController();
  const workers = addresses.map((address) => work(address, stop.signal));

  // Replies come in order, so a read would wait for the writes ahead of it. A second connection
  // keeps reads fast, and still sees the first one's writes.
  const [writer, reader] = [connect(addresses[0]), connect(addresses[0])];
  const jobs = [];
  do jobs.push(...(await runBatch(writer, reader)));
  while (await retry(reader, "GET", "repeat"));
  stop.abort();
  await Promise.all(workers);
  for (const job of jobs) assert.equal(await retry(reader, "HGET", job, "runs"), "1");
  console.log(`ioredis: ${jobs.length} jobs done, each once`);
  await Promise.all([writer.quit(), reader.quit()]);
}

const args = process.argv.slice(2);
assert(args.length > 0, "usage: node jobs.mjs [--plain] NODE [NODE ...]");
await (args[0] === "--plain" ? Promise.all(args.slice(1).map(workPlainly)) : main(args));
