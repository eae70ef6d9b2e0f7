package main

// Each check gets a small record twice: as a sound system would leave it, and with one planted fault.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// A case's record has a line for each op: "role client@node[:mode] sent..got command => reply", with times in ms.
// A client has one connection and one pipeline. In the planted record, the text `sound` is replaced by `planted`.
type testCase struct {
	check, record, sound, planted string
	profile                       string
	fault                         *Fault
}

var (
	cutOff = &Fault{Kind: "cut-region", From: 1 * sec, To: 9 * sec, End: 9 * sec, Nodes: nodesOf("ap"), Minority: true, Mild: true}
	killed = &Fault{Kind: "kill-node", Begin: 1 * sec, From: 1 * sec, To: 2 * sec, End: 2 * sec, Nodes: words("ap-0"), Deaf: true}
	out    = &Fault{Kind: "shard-out", To: 9 * sec, End: 9 * sec, Nodes: words("ap-0", "us-west-0"), Deaf: true}
	paused = &Fault{Kind: "pause-node", To: 5 * sec, End: 5 * sec, Nodes: words("eu-0"), Deaf: true}
	polite = &Fault{Kind: "stop-node", To: 9 * sec, End: 9 * sec, Nodes: words("ap-0"), Deaf: true}

	elsewhere = &Fault{Kind: "kill-node", To: 9 * sec, End: 9 * sec, Nodes: words("eu-1"), Deaf: true, Mild: true}
	deaf      = &Fault{Kind: "deaf-subscribers", To: 9 * sec, End: 9 * sec}
	jumped    = &Fault{Kind: "jump-mono", To: 9 * sec, End: 9 * sec, Nodes: words("eu-0")}
)

const (
	twoJobs = `queue.push 1 0..1 RPUSH {q}hot a => 1
		queue.push 1 2..3 RPUSH {q}hot b => 2
		queue.pop 2 4..5 LPOP {q}hot => a
		final.queue 9 9000..9001 LRANGE {q}hot => [b]`
	lateJob = `queue.push 1 0..1 RPUSH {q}hot a => 1
		queue.pop 2 4..5000 LPOP {q}hot => a
		final.queue 9 9000..9001 WB.UNCLAIMED {q}hot => [[1 a 0 eu-0 in-doubt]]`
	putBack = `queue.push 1 0..1 RPUSH {q}hot a => 1
		queue.ledger 3 2..3 WB.UNCLAIMED {q}hot => [[1 a 0 eu-0 undelivered]]
		queue.requeue 3 4..5 WB.REQUEUE {q}hot 1 => 1
		queue.pop 2 6..7 LPOP {q}hot => a`
	cameBack = `queue.push 1 0..1 RPUSH {q}hot a => 1
		queue.push 1 2..3 RPUSH {q}hot b => 2
		queue.rude 2 4..5 LPOP {q}hot => -UNKNOWN
		queue.pop 3 6..7 LPOP {q}hot => b
		final.queue 9 9000..9001 LRANGE {q}hot => [a]
		history 9 9000..9001 history --from {q}hot => [[{q}hot a] [{q}hot b]]`
	twoAppends = `pipe.short 1 0..100 RPUSH log a => 1
		pipe.short 1 1..100 RPUSH log b => -UNKNOWN
		pipe.short 1 2..100 RPUSH log c => -UNKNOWN
		pipe.short 1 3..100 RPUSH log d => -TRYAGAIN
		final.log 9 9000..9001 LRANGE log => [a b c]`
	acrossShards = `count 1 0..10 INCR x => 1
		count 2 0..100 INCR y => 1
		count 3 20..30 GET y => 1
		count 4 40..50 MGET x y => [1 1]`
	overwritten = `register 1 0..10 SET k a => OK
		register 2 20..30 SET k b => -UNKNOWN
		register 3 40..50 GET k => b
		register 4 60..70 GET k => b`
	bothLists = `atomic.write 1 0..10 EVALSHA s 2 log{t}left log{t}right a => -UNKNOWN
		atomic.read 2 0..10 MGET x y => [a a]
		final.log 9 9000..9001 LRANGE log{t}left => [a]
		final.log 9 9000..9001 LRANGE log{t}right => [a]`
	repeated = `once.do 1 0..10 WB.ONCE id RPUSH log a => 1
		once.do 2 20..30 WB.ONCE id RPUSH log a => 1
		final.log 9 9000..9001 LRANGE log => [a]`
	twoMembers = `member.add 1 0..10 SADD {m}set a => 1
		member.add 1 20..30 SADD {m}set b => 1
		member.pop 2 40..50 SPOP {m}set => a
		final.member 9 9000..9001 SMEMBERS {m}set => [b]`
	pushFails = `sched.add 1 0..10 ZADD {s}delayed 1 a 1 b => 2
		sched.take 2 20..30 EVAL s => [a]
		sched.push 2 31..40 RPUSH ready a => -UNKNOWN
		final.sched 9 9000..9001 ZRANGE {s}delayed => [b]
		final.sched 9 9000..9001 WB.UNCLAIMED {s}delayed => [[1 a 0 eu-0 in-doubt]]`
	twoMessages = `sub.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		pub 2 20..30 PUBLISH ch a => 1
		pub 3 40..50 PUBLISH ch b => 1
		sub.message 1 20..30 (message) => [pmessage * ch a]
		sub.message 1 40..50 (message) => [pmessage * ch b]
		sub.stayed 1 50..9000 (message) => nil`
	inTheCut = `x 1@ap-0 3000..3100 SET k v => -TRYAGAIN
		x 1@ap-0 3200..3300 GET k => -TRYAGAIN`
	aside = `aside.bystander 1 3000..3100 SET {a}aside 1 => OK
		aside.eval-aside 2 3000..3100 EVAL s 1 {a}aside => OK`
	behind = "TRYAGAIN not applied: an earlier write of this pipeline to the same slot failed"
	fenced = `pipe.long 1 0..1500 RPUSH log a => -UNKNOWN
		pipe.long 1 1400..1500 RPUSH log b => -` + behind + `
		pipe.long 1 1501..1700 RPUSH log c => 1
		pipe.long 1 1502..1700 RPUSH log d => 2
		final.log 9 9000..9001 LRANGE log => [c d]`
	cached = `cache.mixed 1 0..200 SET k a PX 1000 => OK
		cache.mixed 1 1..200 SET k b PX 500 => OK
		cache.mixed 1 2..200 GET k => b
		cache.reads 2 300..301 MGET k l => [b nil]
		cache.reads 2 710..711 GET k => nil
		yardstick 3 0..190 SET y 1 => OK`
	recorded = putBack + `
		history 9 9000..9001 history --from {q}hot => [[{q}hot a] [{q}hot a]]`
	dropped = `sched.add 1 0..10 ZADD {s}delayed 1 a 1 b => 2
		sched.take 2 20..30 EVAL s => [a b]
		sched.push 2@ap-0 31..40 RPUSH ready a => -TRYAGAIN
		sched.push 2 41..50 RPUSH ready b => 1
		final.sched 9 9000..9001 LRANGE ready => [b]
		final.sched 9 9000..9001 WB.UNCLAIMED {s}delayed => []
		lost.named 9 9002..9003 lost => [[{s}delayed a]]
		lost.schedule 9 9004..9005 ZRANGE {s}delayed => [a]`
	promptJob = `queue.push 1 0..1 RPUSH {q}hot a => 1
		queue.pop 2@ap-0 4..900 LPOP {q}hot => a
		final.queue 9 9000..9001 WB.UNCLAIMED {q}hot => []`
	inDoubt       = "[[1 a 0 eu-0 in-doubt]]"
	refusedScript = `step.add 1 0..10 RPUSH {h}queue a => 1
		step.move 1 20..30 EVAL s 2 {h}done {h}queue => -CROSSSLOT
		final.step 9 9000..9001 LRANGE {h}queue => [a]`
	twoSteps = `step.add 1 0..10 SADD {h}set a => 1
		step.move 1 20..30 MULTI ; SREM {h}set a ; LCS x x ; RPUSH {h}done a ; EXEC => [1 0 1]
		final.step 9 9000..9001 LRANGE {h}done => [a]`
	cutReply = `reset.push 1 0..10 RPUSH cut a b => 2
		reset.pop 1 20..30 LPOP cut => a
		reset.pop 1 20..30 LPOP cut => -BROKEN
		final.reset 9 9000..9001 WB.UNCLAIMED cut => [[1 a 0 eu-0 in-doubt] [2 b 0 eu-0 undelivered]]`
	twoBackedUp = `backup.write 1 0..10 RPUSH log{a}backup a => 1
		backup.take 2 20..4000 (backup) => Saved
		backup.write 1 30..40 RPUSH log{a}backup b => 2
		backup.write 1 50..60 RPUSH log{b}backup c => 1
		backup.read 2 5000..5001 LRANGE log{a}backup => [a]
		backup.read 2 5000..5001 LRANGE log{b}backup => []
		final.log 9 9000..9001 LRANGE log{a}backup => [a b]
		final.log 9 9000..9001 LRANGE log{b}backup => [c]`
	beside = `neighbour 1 1000..1100 SET k 1 => OK
		neighbour 1 2000..2900 PING => PONG`
	rewritten = `churn 1 0..10 SET a 1 => OK
		churn 1 20..30 SET b 2 => -UNKNOWN
		size.disk 0 40..50 (size) => 67108872`
	restamped = `stamp 1 0..10 MSET a 111 b 111 => OK
		stamp 2 20..30 MSET a 222 b 222 => OK
		size.state 0 40..50 (size) => 16
		size.stamps 3 40..50 INFO memory => causal_metadata_bytes:8`
	anHour = `age.set 1 0..100 SET k 1 PX 3600000 => OK
		age.left 9 9000..9001 PTTL k => 3591000`
	overdue = `due.begin 1 0..100 MULTI ; RPUSH k old ; PEXPIRE k 20 ; EXEC => [1 1]
		due.alone 1 125..200 LPOP k => nil
		due.piped 1 225..300 RPUSH k new => 1`
	refusedFirst = `pipe.short 1@eu-0:go-redis 0..100 RPUSH log1 a => -TRYAGAIN` + "\t" + `not applied
		pipe.short 1@eu-0:go-redis 1..100 RPUSH log2 b => 1
		final.log 9 9000..9001 LRANGE log2 => [b]`
	leasedTwice = `lease.add 1 0..10 WB.LATER {q}taken 50 a => OK
		lease.take 2 20..60 WB.TAKE BLOCK 1000 => [[11 a 1]]
		lease.take 3 1000..1600 WB.TAKE BLOCK 1000 => [[12 a 2]]
		lease.book 2 1700..1800 EVAL s a:11 => -STALE
		lease.book 3 1700..1900 EVAL s a:12 => -UNKNOWN
		lease.book 3 2000..2100 EVAL s a:12 => -STALE
		final.lease 9 9000..9001 LRANGE {q}booked => [a:12]`
	claimed = `group.add 1 0..10 XADD {o}stream IDMP 1 a * job a => 1-0
		group.add 1 11..15 XADD {o}stream IDMP 1 a * job a => 1-0
		group.read 2 20..30 XREADGROUP GROUP claiming 2 BLOCK 1000 => [[s [[1-0 [job a] 0 0]]]]
		group.read 3 1000..1600 XREADGROUP GROUP claiming 3 BLOCK 1000 => [[s [[1-0 [job a] 1500 1]]]]
		group.ack 3 1700..1800 XACK {o}stream claiming 1-0 => 1
		group.ack 2 1900..2000 XACK {o}stream claiming 1-0 => 0
		group.read 4 2000..2100 XREADGROUP GROUP unclaiming 4 BLOCK 1000 => [[s [[1-0 [job a]]]]]
		final.group 9 9000..9001 XRANGE {o}stream => [[1-0 [job a]]]
		final.group 9 9000..9001 XPENDING {o}stream unclaiming => [[1-0 4]]`
	labelled = `final.sched 9 9000..9001 WB.UNCLAIMED k => [[1 a 0 eu-0 in-doubt] [2 b 0 eu-0 undelivered]]
		ledger-keys 9 9002..9003 WB.UNCLAIMED => [[k 2]]`
)

var cases = slices.Concat(coreCases, featureCases, fleetCases)

var coreCases = []testCase{
	{check: "accounted", record: twoJobs, sound: "=> [b]", planted: "=> []"},
	{check: "popped-once", record: twoJobs, sound: "=> [b]", planted: "=> [a b]"},
	{check: "popped-once", record: twoJobs, sound: "=> a", planted: "=> a\nqueue.pop 3 4..5 BLPOP {q}hot 1 => [{q}hot a]"},
	{check: "refusals", record: twoJobs, sound: "b => 2", planted: "b => -TRYAGAIN"},
	{check: "single", record: twoJobs, sound: "=> [b]", planted: "=> [b ghost]"},
	{check: "fifo", record: twoJobs, sound: "=> a\n\t\tfinal.queue 9 9000..9001 LRANGE {q}hot => [b]", planted: "=> b\nfinal.queue 9 9000..9001 LRANGE {q}hot => [a]"},
	{check: "fifo", record: twoJobs, sound: "=> a", planted: "=> a\nqueue.pop 3 6..7 LPOP {q}hot => nil"},
	{check: "atomic", record: twoJobs, sound: "LPOP {q}hot", planted: "LMOVE {q}hot {q}moved LEFT RIGHT"},
	{check: "late-reply", record: lateJob, sound: "[[1 a 0 eu-0 in-doubt]]", planted: "[]", fault: paused},
	{check: "undelivered", record: lateJob, sound: "in-doubt", planted: "undelivered", fault: paused},
	{check: "undelivered", record: putBack, sound: "4..5 WB.REQUEUE", planted: "8..9 WB.REQUEUE"},
	{check: "returned", record: cameBack, sound: "LRANGE {q}hot => [a]", planted: "WB.UNCLAIMED {q}hot => [[1 a 0 eu-0 undelivered]]"},
	{check: "fifo", record: cameBack, sound: "[[{q}hot a] [{q}hot b]]", planted: "[[{q}hot b]]"},
	{check: "history", record: cameBack, sound: "=> -UNKNOWN", planted: "=> -TRYAGAIN"},
	{check: "first-served", sound: "[l 4000]", planted: "[l 6000]", record: `line.wait 1 0..6100 BLPOP l 6 => [l 4000]
		line.wait 2 3000..5100 BLPOP l 6 => [l 5000]`},
	{check: "hot-queue", record: twoJobs, sound: "4..5", planted: "4..1500", profile: "hot"},

	{check: "saved", record: twoAppends, sound: "[a b c]", planted: "[]"},
	{check: "saved", record: twoAppends, sound: "a => 1", planted: "a => 2"},
	{check: "single", record: twoAppends, sound: "[a b c]", planted: "[a b c c]"},
	{check: "refusals", record: twoAppends, sound: "[a b c]", planted: "[a b c d]"},
	{check: "pipe-order", record: twoAppends, sound: "[a b c]", planted: "[a c b]"},
	{check: "no-hole", record: twoAppends, sound: "[a b c]", planted: "[a c]"},
	{check: "long-pipeline", record: strings.ReplaceAll(twoAppends, "short 1", "long 1@eu-0:strict"), sound: "[a b c]", planted: "[a c]"},
	{check: "long-pipeline", sound: "[a b]", planted: "[b]", record: `pipe.long 1@eu-0:strict-user 0..100 RPUSH log a => -UNKNOWN
		pipe.long 1@eu-0:strict-user 60000..60100 RPUSH log b => -UNKNOWN
		final.log 9 90000..90001 LRANGE log => [a b]`},
	{check: "fence", record: strings.ReplaceAll(twoAppends, "short", "dripped"), sound: "[a b c]", planted: "[a c]"},
	{check: "fence", record: fenced, sound: "0..1500 RPUSH log a", planted: "0..1800 RPUSH log a", fault: killed},
	{check: "fence", record: fenced, sound: behind, planted: "TRYAGAIN", fault: killed},
	{check: "strict", sound: "LRANGE log1 => [a]", planted: "LRANGE log1 => []", record: `pipe.strict 1 0..100 RPUSH log1 a => -UNKNOWN
		pipe.strict 1 0..100 RPUSH log2 b => 1
		final.log 9 9000..9001 LRANGE log1 => [a]
		final.log 9 9000..9001 LRANGE log2 => [b]`},
	{check: "held", record: "pipe.held 1@ap-0:hold 2000..9500 RPUSH log a => 1\nfinal.log 9 9600..9601 LRANGE log => [a]", sound: "=> 1", planted: "=> -TRYAGAIN", fault: cutOff},
	{check: "agree", record: twoAppends + "\nagain.final.log 8 9000..9001 LRANGE log => [a b c] ", sound: "[a b c] ", planted: "[a b]"},

	{check: "linearizable", record: acrossShards, sound: "[1 1]", planted: "[nil 1]"},
	{check: "linearizable", record: acrossShards, sound: "[1 1]", planted: "[1 nil]"}, // Only another reader has seen it.
	{check: "linearizable", record: acrossShards, sound: "2 0..100 INCR y => 1", planted: "2 35..100 INCR y => -UNKNOWN"},
	{check: "single", record: acrossShards, sound: "INCR y => 1", planted: "INCR y => -TRYAGAIN"},
	{check: "serial", record: acrossShards, sound: "INCR y => 1", planted: "INCR y => 1\ncount 5 0..100 INCR y => 1"},
	{check: "serial", sound: "GET x => 1", planted: "GET x => nil", record: `count 1 0..100 INCR x => 1
		count 1 0..100 INCR y => 1
		count 2@ap-0:stale 0..100 GET y => 1
		count 2@ap-0:stale 0..100 GET x => 1`},
	{check: "session", sound: "2@ap-0:stale", planted: "1@ap-0:stale", record: `count 1@ap-0:stale 0..10 INCR x => 1
		count 2@ap-0:stale 20..30 GET x => nil`},
	{check: "registers", record: overwritten, sound: "70 GET k => b", planted: "70 GET k => a"},
	{check: "registers", record: overwritten, sound: "70 GET k => b", planted: "70 SET k c GET => a"},
	{check: "refusals", record: overwritten, sound: "-UNKNOWN", planted: "-TRYAGAIN"},
	{check: "causal", record: "chain.read 1 0..10 MGET r:c r:b r:a => [nil 1 1]", sound: "[nil 1 1]", planted: "[1 1 nil]"},

	{check: "atomic", record: bothLists, sound: "right => [a]", planted: "right => []"},
	{check: "atomic", record: bothLists, sound: "[a a]", planted: "[a nil]"},
	{check: "scripts-kept", record: bothLists, sound: "-UNKNOWN", planted: "-NOSCRIPT"},
	{check: "watch", sound: "[1:a]", planted: "[1:a 1:b]", record: `watch 1 0..10 MULTI ; SET w 1 ; RPUSH log{w} 1:a ; EXEC => [OK 1]
		watch 2 0..10 MULTI ; SET w 1 ; RPUSH log{w} 1:b ; EXEC => -UNKNOWN
		final.log 9 9000..9001 LRANGE log{w} => [1:a]`},
	{check: "runaway", record: "runaway 1 0..10 EVAL s 1 log a => -TOOCOSTLY\nfinal.log 9 9000..9001 LRANGE log => []", sound: "[]", planted: "[a]"},
	{check: "once", record: repeated, sound: "[a]", planted: "[a a]"},
	{check: "once", record: repeated, sound: "30 WB.ONCE id RPUSH log a => 1", planted: "30 WB.ONCE id RPUSH log a => 2"},
	{check: "popped-once", sound: "WB.ONCE i LPOP", planted: "WB.ONCE j LPOP", record: `once.fill 1 0..10 RPUSH {o}jobs a => 1
		once.do 2 20..30 WB.ONCE i LPOP {o}jobs => a
		once.do 3 20..30 WB.ONCE i LPOP {o}jobs => a`},
	{check: "accounted", record: twoMembers, sound: "=> [b]", planted: "=> []"},
	{check: "popped-once", record: twoMembers, sound: "=> [b]", planted: "=> [a b]"},
	{check: "scheduler", record: pushFails, sound: "[[1 a 0 eu-0 in-doubt]]", planted: "[]"},
	{check: "scheduler", record: strings.Replace(pushFails, "[a]\n\t\tsched.push 2 31..40 RPUSH ready a => -UNKNOWN", "-BROKEN", 1), sound: inDoubt, planted: "[]"},
	{check: "lost", record: dropped, sound: "[[{s}delayed a]]", planted: "[]"},
	{check: "lost", record: dropped, sound: "[[{s}delayed a]]", planted: "[[{s}delayed a] [{s}delayed b]]"},
	{check: "lost", record: dropped, sound: "[[{s}delayed a]]", planted: "-UNSENT exit status 3"},
	{check: "put-back", record: dropped, sound: "delayed => [a]", planted: "delayed => [b]"},
	{check: "put-back", record: dropped, sound: "delayed => [a]", planted: "delayed => [a b]"},
	{check: "history", record: recorded, sound: "[{q}hot a] ", planted: ""},
	{check: "history", record: recorded, sound: "[{q}hot a] ", planted: "[{q}hot a] [{q}hot a] "},
	{check: "history", record: recorded, sound: "[{q}hot a] ", planted: "[{q}hot a] [{q}hot ghost] "},
	{check: "history", record: recorded, sound: "=> [[{q}hot a]", planted: "=> -UNSENT"},
	{check: "history", record: twoMembers + "\nhistory 9 9002..9003 history --from {m}set => [[{m}set a]]", sound: "[[{m}set a]]", planted: "[]"},
	{check: "ledger-facts", record: promptJob, sound: "[]", planted: inDoubt, fault: polite},
	{check: "ledger-facts", record: promptJob, sound: "[]", planted: inDoubt, fault: elsewhere},
	{check: "ledger-facts", record: dropped, sound: "[]", planted: inDoubt}, // Its node cannot know of the failure.
	{check: "ledger-facts", record: lateJob, sound: "in-doubt", planted: "unseen", fault: paused},
	{check: "late-reply", record: promptJob, sound: "@ap-0", planted: "@ap-0:glide"},
	{check: "broken-connection", sound: inDoubt, planted: "[]",
		record: strings.NewReplacer("queue.pop", "queue.hung", "[]", inDoubt).Replace(promptJob) + "\ndied 2@ap-0 4..6000 (died) a => nil"},

	{check: "cache", record: cached, sound: "GET k => b", planted: "GET k => a"},
	{check: "cache", record: cached, sound: "[b nil]", planted: "[nil nil]"},
	{check: "cache", record: cached, sound: "[b nil]", planted: "[b b]"},
	{check: "cache", record: cached, sound: "GET k => nil", planted: "GET k => a"},
	{check: "cache", record: cached, sound: "500 => OK", planted: "500 => -TRYAGAIN"},
	{check: "cache-ended", record: cached, sound: "GET k => nil", planted: "GET k => b"},
	{check: "calm-read", record: cached, sound: "710..711", planted: "710..770", profile: "cache"},
	{check: "calm-read", record: cached + "\ncache.reads 2 720..721 GET k => nil", sound: "720..721", planted: "720..1300", profile: "cache"},
	{check: "calm-read", record: cached, sound: "[b nil]", planted: "-TRYAGAIN", profile: "cache"},
	{check: "calm-write", record: cached, sound: "2..200", planted: "2..1100", profile: "cache"},
	{check: "calm-write", record: cached, sound: "0..190", planted: "0..100", profile: "cache"}, // Each takes two commits.
	{check: "healed", record: "cache.mixed 1 9900..10200 SET k a PX 9 => -" + behind, sound: "9900", planted: "10100", fault: cutOff},
	{check: "healed", record: "cache.reads 1 4900..5200 GET k => -TRYAGAIN", sound: "4900", planted: "5100", fault: killed},
	{check: "too-costly", record: "runaway 1@eu-0:hold 0..10 EVAL s 1 log a => -TOOCOSTLY", sound: "TOOCOSTLY", planted: "ERR"},
	{check: "too-costly", record: refusedScript, sound: "-CROSSSLOT", planted: "-ERR reply is too large"},
	{check: "long-script", record: "costly.long 1 0..10 EVAL s 1 k => 20000", sound: "20000", planted: "-TOOCOSTLY"},

	{check: "expiry", sound: "900..1010", planted: "800..910", record: `life.lock 1 0..100 SET l a PX 1000 NX => OK
		life.lock 2 900..1010 SET l b PX 1000 NX => OK`},
	{check: "expiry", sound: "990..1001", planted: "990..999", record: `life.set 1 0..100 SET l a PX 1000 => OK
		life.get 1 200..201 GET l => a
		life.get 1 990..1001 GET l => nil`},
	{check: "pubsub", record: twoMessages, sound: "\t\tsub.message 1 20..30 (message) => [pmessage * ch a]\n", planted: ""},
	{check: "pubsub", record: twoMessages, sound: "\t\tsub.message 1 40..50 (message) => [pmessage * ch b]\n", planted: ""},
	{check: "pubsub", record: twoMessages, sound: "ch b]", planted: "ch b]\nsub.message 1 40..50 (message) => [pmessage * ch b]"},
	{check: "pubsub", record: twoMessages, sound: "pub 2 20..30", planted: "pub 2 60..70"},
	{check: "pubsub", record: strings.NewReplacer("20..30", "3020..3030", "40..50", "3040..3050").Replace(twoMessages), fault: out,
		sound: "\t\tsub.message 1 3020..3030 (message) => [pmessage * ch a]\n", planted: ""},
	{check: "unsubscribe", sound: "sub.left 1 25..90", planted: "sub.left 1 60..90", record: `sub.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		pub 2 20..30 PUBLISH ch a => 1
		sub.left 1 25..90 (message) => [punsubscribe * 0]`},
	{check: "scan", record: "scan.page 1 0..10 SCAN 0 => [0 " + manyKeys() + "]", sound: " k7 ", planted: " k8 "},

	{check: "minority", record: inTheCut, sound: "v => -TRYAGAIN", planted: "v => OK", fault: cutOff},
	{check: "cut-reads", record: inTheCut, sound: "GET k => -TRYAGAIN", planted: "GET k => nil", fault: cutOff},
	{check: "stale-served", sound: "=> nil", planted: "=> -TRYAGAIN", fault: cutOff,
		record: strings.Repeat("x 1@ap-0:stale 3200..3300 GET k => -TRYAGAIN\n", 11) + "x 1@ap-0:stale 3200..3300 GET k => nil"},
	{check: "deadline", record: inTheCut, sound: "3000..3100", planted: "3000..5600", fault: cutOff},
	{check: "errors", record: inTheCut, sound: "v => -TRYAGAIN", planted: "v => -WRONGTYPE"},
	{check: "errors", record: inTheCut, sound: "v => -TRYAGAIN", planted: "v => -CLUSTERDOWN"},
	{check: "errors", record: inTheCut, sound: "v => -TRYAGAIN", planted: "v => -TRYAGAIN\tnot applied"},
	{check: "errors", record: "round.first 1 3000..3100 KEYS * => -TRYAGAIN", sound: "TRYAGAIN", planted: "CLUSTERDOWN", fault: killed},
	{check: "full", record: "x 1 0..10 SET k v => -OOM", sound: "SET k v", planted: "LPOP k", profile: "full"},
	{check: "full", record: "x 1 0..10 SET k v => -OOM", sound: "SET k v", planted: "DEL k", profile: "full"},
	{check: "full-ledger", record: "reset.abandon 1 0..10 LPOP " + abandoned + " => -OOM", sound: abandoned, planted: "{a}worked", profile: "ledger"},
	{check: "progress", sound: "2000..2100 LPOP k => nil", planted: "2000..2100 LPOP k => -TRYAGAIN", fault: cutOff, record: `queue.pop 1 0..100 LPOP k => nil
		queue.pop 1 2000..2100 LPOP k => nil
		queue.pop 1 4000..4100 LPOP k => nil`},
	{check: "polite-stop", record: "x 1 10..20 SET k v => OK", sound: "OK", planted: "-UNKNOWN", fault: polite},
	{check: "polite-stop", record: "x 1 10..20 SET k v => OK", sound: "OK", planted: "-" + behind, fault: polite},
	{check: "early-nil", record: "wait 1 0..3001 BLPOP k 3 => nil", sound: "3001", planted: "2999"},
	{check: "early-nil", record: "wait 1 0..10 BLPOP k 3 => nil", sound: "wait 1", planted: "wait 1@ap-0", fault: jumped},
	{check: "bystander", record: aside, sound: "aside 1 => OK", planted: "aside 1 => -TRYAGAIN", fault: out},
	{check: "eval-aside", record: aside, sound: "1 {a}aside => OK", planted: "1 {a}aside => -TRYAGAIN", fault: out},

	{check: "whole-step", record: refusedScript, sound: "=> [a]", planted: "=> []"},
	{check: "whole-step", record: refusedScript, sound: "=> [a]", planted: "=> [a]\nfinal.step 9 9000..9001 LRANGE {h}done => [a]"},
	{check: "whole-step", record: strings.Replace(refusedScript, "-CROSSSLOT", "0", 1), sound: "=> [a]", planted: "=> []"}, // Hidden by pcall
	{check: "whole-step", record: twoSteps, sound: "[1 0 1]", planted: "[1 -ERR 1]"},
	{check: "whole-step", record: twoSteps, sound: "[1 0 1]", planted: "-ERR"},
	{check: "refusals", record: twoSteps, sound: "[1 0 1]", planted: "-OOM", profile: "full"},
	{check: "undelivered", record: cutReply, sound: "in-doubt", planted: "undelivered"},
	{check: "accounted", record: cutReply, sound: " [2 b 0 eu-0 undelivered]", planted: ""},
	{check: "popped-once", record: cutReply, sound: "-BROKEN", planted: "a"},
	{check: "bounded", record: "memory 1 0..10 INFO memory => used_memory_dataset:50000000", sound: ":5", planted: ":50"},
	{check: "login", record: "stranger 1@eu-0:stranger 0..10 LPOP k => -NOAUTH", sound: "-NOAUTH", planted: "nil"},
	{check: "cluster-scan", sound: "-TRYAGAIN", planted: "[]", record: `round.first 1@eu-0:cluster 0..10 KEYS * => [k1]
		round.next 1@eu-1:cluster 20..30 KEYS * => -TRYAGAIN`},
	{check: "cluster-scan", sound: " k7 ", planted: " ", record: "round.first 1@eu-0:cluster 0..10 SCAN 0 => [0 " + manyKeys() + "]\n" +
		"round.first 1@eu-0:cluster 20..30 KEYS * => " + manyKeys()},
	{check: "backup", record: twoBackedUp, sound: "backup => [a]", planted: "backup => []"},
	{check: "backup", record: twoBackedUp, sound: "backup => []", planted: "backup => [c]"}, // It is not of one point.

	{check: "permissions", record: "trespass 1@eu-0:reader 0..10 LPOP k => -NOPERM", sound: "-NOPERM", planted: "nil"},
	{check: "permissions", record: "trespass 1@eu-0:reader 0..10 LPOP k => -NOPERM", sound: "-NOPERM", planted: "-UNKNOWN"},
	{check: "permissions", record: "trespass 1@eu-0:confined 0..10 EVAL s 0 => -NOPERM", sound: "-NOPERM", planted: "a"},
	{check: "errors", record: "trespass 1 0..10 LPOP k => -NOPERM", sound: "trespass", planted: "x"},
	{check: "no-secret", record: "secret 1 0..10 SLOWLOG GET => [[AUTH (redacted)]]", sound: "(redacted)", planted: password},
	{check: "unharmed", record: beside, sound: "=> OK", planted: "=> -TRYAGAIN", fault: deaf},
	{check: "unharmed", record: beside, sound: "=> OK", planted: "=> -OOM", fault: deaf},
	{check: "unharmed", record: beside, sound: "2000..2900", planted: "2000..3100", fault: deaf},
	{check: "client-memory", record: "size.backlog 0 0..10 (size) => 40000000", sound: "=> 4", planted: "=> 8"},
	{check: "client-memory", record: "size.memory.unfinished-commands 0 0..10 (size) => 400000000", sound: "=> 4", planted: "=> 9"},
	{check: "client-memory", record: "size.memory.unread-replies 0 0..10 (size) => 2000000000", sound: "=> 2", planted: "=> 3"},
	{check: "disk", record: rewritten, sound: "67108872", planted: "67108873"},
	{check: "disk", record: rewritten, sound: "SET b 2 => -UNKNOWN", planted: "SET a 2 => OK"}, // Replaced data does not count.
	{check: "disk", record: rewritten, sound: "-UNKNOWN", planted: "-TRYAGAIN"},
	{check: "metadata", record: restamped, sound: "=> 16", planted: "=> 17"},
	{check: "metadata", record: restamped, sound: "bytes:8", planted: "bytes:9"},

	{check: "time-left", record: anHour, sound: "3591000", planted: "3590900"},
	{check: "time-left", record: strings.Replace(anHour, "OK", "-UNKNOWN", 1), sound: "3591000", planted: "3590900"},
	{check: "time-added", record: anHour, sound: "3591000", planted: "3591200"},
	{check: "ended", record: overdue, sound: "=> nil", planted: "=> old"},
	{check: "ended-piped", record: overdue, sound: "new => 1", planted: "new => 2"},
	{check: "slow-pipeline", record: strings.ReplaceAll(twoAppends, "short 1", "paused 1@eu-0:strict"), sound: "[a b c]", planted: "[a c]"},
	{check: "repeatable", record: refusedFirst, sound: "AGAIN\t", planted: "AGAIN "},
	{check: "slow-repeatable", record: strings.ReplaceAll(refusedFirst, "short", "dripped"), sound: "AGAIN\t", planted: "AGAIN "},
	{check: "redirect", record: "x 1@eu-0:cluster 0..1 SET k 1 => -TRYAGAIN", sound: "TRYAGAIN", planted: "MOVED"},
	{check: "redirect", record: "x 1@eu-0:cluster 0..1 SET k 1 => OK", sound: "OK", planted: "-" + behind, profile: "redirects"},
	{check: "as-redis", record: "twin 1 0..10 LRANGE k 0 1 => [a b] \ntwin 1@redis 20..30 LRANGE k 0 1 => [a b]", sound: "[a b] ", planted: "[a]"},
	{check: "as-redis", record: "twin 1 0..10 INCR k => -ERR overflow\ntwin 1@redis 20..30 INCR k => -ERR overflow", sound: "overflow", planted: "other"},
	{check: "peer-link", record: "intruder 1 0..10 (handshake) 0 => -BROKEN", sound: "-BROKEN", planted: "nil"},
	{check: "ledger-keys", record: labelled, sound: "[[k 2]]", planted: "[]"},
	{check: "ledger-keys", record: labelled, sound: "[[k 2]]", planted: "[[k 3]]"},

	{check: "all-booked", record: leasedTwice, sound: "[a:12]", planted: "[]"},
	{check: "booked-once", record: leasedTwice, sound: "[a:12]", planted: "[a:12 a:12]"},
	{check: "booked-once", record: leasedTwice, sound: "[a:12]", planted: "[a:12]\nfinal.lease 9 9000..9001 LRANGE {q}dead => [a]"},
	{check: "booked-once", record: leasedTwice, sound: "a:11 => -STALE", planted: "a:11 => OK"},
	{check: "stale", record: strings.Replace(leasedTwice, "a:11 => -STALE", "a:11 => -UNKNOWN", 1), sound: "[a:12]", planted: "[a:11]"},
	{check: "stale", record: leasedTwice, sound: "-UNKNOWN", planted: "-TRYAGAIN"},
	{check: "stale", record: leasedTwice, sound: "2000..2100", planted: "1610..1690"},
	{check: "one-lease", record: leasedTwice, sound: "1000..1600", planted: "1000..1500"},
	{check: "one-lease", record: leasedTwice, sound: "20..60", planted: "20..40"},
	{check: "one-lease", record: leasedTwice, sound: "[12 a 2]", planted: "[12 a 1]"},
	{check: "one-lease", record: leasedTwice + "\nlease.defer 2 70..80 WB.DEFER {q}taken 11 3000 => -UNKNOWN", sound: "3000 => -UNKNOWN", planted: "3000 => OK"},
	{check: "one-lease", sound: "1000 => -UNKNOWN", planted: "1000 => -TRYAGAIN",
		record: strings.Replace(leasedTwice, "[12 a 2]", "[12 a 3]", 1) + "\nlease.take 4 20..1600 WB.TAKE COUNT 1 BLOCK 1000 => -UNKNOWN"},
	{check: "one-lease", record: leasedTwice, sound: "{q}booked => [a:12]", planted: "{q}dead => [a]"}, // It has had two tries of four.
	{check: "refusals", record: leasedTwice, sound: "a => OK", planted: "a => -TRYAGAIN"},
	{check: "entry-once", record: claimed, sound: "{o}stream => [[1-0 [job a]]]", planted: "{o}stream => []"},
	{check: "entry-once", record: claimed, sound: "{o}stream => [[1-0 [job a]]]", planted: "{o}stream => [[1-0 [job a]] [2-0 [job a]]]"},
	{check: "entry-once", record: claimed, sound: "=> 1-0", planted: "=> 2-0"},
	{check: "entry-kept", record: claimed, sound: "[[1-0 4]]", planted: "[]"},
	{check: "entry-kept", record: claimed, sound: "1-0 => 1", planted: "1-0 => -TRYAGAIN"},
	{check: "one-consumer", record: claimed, sound: "1500 1]", planted: "0 0]"},
	{check: "one-consumer", record: claimed, sound: "1000..1600", planted: "1000..1500"},
	{check: "one-consumer", record: claimed, sound: "1-0 => 0", planted: "1-0 => 1"},
	{check: "one-consumer", record: claimed, sound: "1700..1800", planted: "700..800"},
	{check: "one-consumer", record: claimed, sound: "[[1-0 4]]", planted: "[[1-0 4]]\ngroup.read 5 5000..5100 XREADGROUP GROUP unclaiming 5 BLOCK 1000 => [[s [[1-0 [job a]]]]]"},
	{check: "fifo", record: claimed, sound: "[[1-0 4]]", planted: "[[1-0 4]]\ngroup.read 5 20..1100 XREADGROUP GROUP unclaiming 5 BLOCK 1000 => nil"},
}

// These are judged while the cluster runs, and reach the report as they are.
var sighted = words("owners", "calendar", "recovers", "no-crash", "no-secret")

func TestEachCheckPassesASoundRecordAndFailsAPlantedFault(t *testing.T) {
	for i, c := range cases {
		t.Run(fmt.Sprint(c.check, "-", i), func(t *testing.T) {
			if report := c.judge(c.record); !report.IsClean() {
				t.Errorf("the sound record fails: %v", report.breaches)
			}
			if report := c.judge(strings.Replace(c.record, c.sound, c.planted, 1)); report.breaches[c.check] == nil {
				t.Errorf("the planted fault is missed: %v", report.breaches)
			}
		})
	}
}

func TestABadSightIsABreach(t *testing.T) {
	for _, check := range sighted {
		if Check(&History{Sights: []*Sight{{Check: check}}}).breaches[check] == nil {
			t.Errorf("%s is missed", check)
		}
	}
}

func TestThePromisesNameExactlyTheChecksThatAreTested(t *testing.T) {
	named, tested := map[string]bool{}, map[string]bool{}
	each(promises(), func(p Promise) {
		each(p.checks, func(check string) { named[check[strings.Index(check, ":")+1:]] = true })
	})
	each(cases, func(c testCase) { tested[c.check] = true })
	each(sighted, func(check string) { tested[check] = true })
	if !maps.Equal(named, tested) {
		t.Errorf("named: %v\ntested: %v", slices.Sorted(maps.Keys(named)), slices.Sorted(maps.Keys(tested)))
	}
}

func TestAVerdictForOneProfileIgnoresTheOthers(t *testing.T) {
	total := NewReport()
	total.Add(testCase{profile: "disks"}.judge(acrossShards))
	total.Add(testCase{profile: "clocks"}.judge(strings.Replace(acrossShards, "[1 1]", "[nil 1]", 1)))
	if total.checked["disks:linearizable"] == 0 || total.breaches["disks:linearizable"] != nil || total.breaches["linearizable"] == nil {
		t.Error(total)
	}
}

func (c testCase) judge(record string) *Report {
	h := &History{Profile: c.profile, Sights: []*Sight{{Check: "settled"}}}
	if c.fault != nil {
		h.Faults = []*Fault{c.fault}
	}
	for _, row := range strings.Split(record, "\n") {
		op := parseOp(row)
		if h.Ops = append(h.Ops, op); strings.HasPrefix(op.Role, "final") && !strings.Contains(record, "again.") {
			again := *op
			again.Role = "again." + op.Role
			h.Ops = append(h.Ops, &again)
		}
	}
	return Check(h)
}

func parseOp(row string) *Op {
	request, reply, _ := strings.Cut(row, " => ")
	fields := strings.Fields(request)
	client, place, isPlaced := strings.Cut(fields[1], "@")
	if !isPlaced {
		place = "eu-0"
	}
	node, mode, _ := strings.Cut(place, ":")
	sent, got, _ := strings.Cut(fields[2], "..")
	id := number(client)
	op := &Op{Role: fields[0], Client: id, Conn: id, Batch: id, Node: node, Mode: mode, Cmd: fields[3:], Sent: Time(number(sent)) * ms, Got: Time(number(got)) * ms}
	if reply[0] == '-' {
		op.Err = reply[1:]
	} else {
		op.Reply, _ = parseReply(strings.Fields(strings.NewReplacer("[", " [ ", "]", " ] ").Replace(reply)))
	}
	return op
}

func parseReply(tokens []string) (any, []string) {
	switch first, rest := tokens[0], tokens[1:]; first {
	case "nil":
		return nil, rest
	case "[":
		items := []any{}
		for rest[0] != "]" {
			var item any
			item, rest = parseReply(rest)
			items = append(items, item)
		}
		return items, rest[1:]
	}
	return tokens[0], tokens[1:]
}

func manyKeys() string {
	var keys []string
	for i := range scanned {
		keys = append(keys, fmt.Sprint("k", i))
	}
	return fmt.Sprint(keys)
}
