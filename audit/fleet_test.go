package main

// The cases for spares, an operator's commands, the archive, and a shard that is down.

var (
	lost      = &Fault{Kind: "lose-kill", To: 9 * sec, End: 9 * sec, Nodes: words("eu-0"), Deaf: true, Mild: true}
	rolling   = &Fault{Kind: "restart-all", To: 9 * sec, End: 9 * sec, Nodes: nodesOf(regions...), Deaf: true}
	storeless = &Fault{Kind: "store-away", To: 9 * sec, End: 9 * sec, Mild: true}
	goesOut   = &Fault{Kind: "shard-out", Begin: 3 * sec, From: 3 * sec, To: 8 * sec, End: 8 * sec, Nodes: words("ap-0", "us-west-0"), Deaf: true}
)

const (
	succeeded = `survey 1 0..10 nodes => [[eu-0 holding eu-0 0]]
		survey 1 8000..8010 nodes => [[eu-spare-0 holding eu-0 1] [eu-0 down nil 0]]
		append 2 9100..9300 RPUSH k a => -TRYAGAIN
		survey 1 9500..9510 nodes => [[eu-0 spare nil 0] [eu-spare-0 holding eu-0 1]]`
	rolled = `operate 1 0..9000 restart => Restarted
		survey 2 100..110 nodes => [[eu-0 down eu-0 0] [ap-0 holding ap-0 0] [ap-1 down ap-1 0]]`
	twoEdits = `edit.apply 1 0..500 apply 1 1002 => OK
		edit.apply 2 0..500 apply 1 1003 => -UNKNOWN
		edit.look 3 600..601 INFO => maxmemory:1048576000
		edit.look 3 6000..6001 INFO => maxmemory:1050673152`
	restoredAt = `backup.write 1 3000..3200 RPUSH k a => 1
		backup.write 1 3300..3500 RPUSH k b => 2
		backup.write 1 3600..3800 RPUSH k c => 3
		archive.at 2 8000..8000 restore 3400 => nil
		archive.key 2 8000..8500 restore 3400 => Restored
		backup.read 2 8500..8501 LRANGE old:k => [a b]
		archive.last 9 9000..9001 backups => [[0 8000]]`
	contended = `contend 1 0..300 MULTI ; INCR x ; INCR y ; EXEC => [1 1]
		contend 2 0..400 INCR x => 2
		final.contended 9 9000..9001 GET y => 1`
	oneId = `slotted.same 1 0..10 WB.ONCE id INCRBY x 1 => 1
		slotted.same 1 20..30 WB.ONCE id INCRBY y 2 => 2
		slotted.other 1 40..50 WB.ONCE id INCRBY x 7 => -ERR`
	lateMessages = `sub.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		pub 2 2300..2400 PUBLISH news{b} a => 1
		pub 2 2500..2600 PUBLISH news{b} b => 1
		pub 2 5000..5100 PUBLISH news{b} c => 1
		pub 2 5200..5300 PUBLISH news{c} d => 1
		sub.message 1 10..5100 (message) => [pmessage * news{b} c]
		sub.message 1 10..5300 (message) => [pmessage * news{c} d]
		sub.message 1 10..8500 (message) => [pmessage * news{b} a]
		sub.message 1 10..8500 (message) => [pmessage * news{b} b]`
)

var fleetCases = []testCase{
	{check: "one-holder", record: succeeded, fault: lost, sound: "-TRYAGAIN", planted: "1"},
	{check: "one-holder", record: succeeded, fault: lost, sound: "[eu-spare-0 holding eu-0 1]]", planted: "[eu-spare-1 holding eu-0 1]]"},
	{check: "replaced", record: succeeded, fault: lost, sound: "eu-spare-0 holding", planted: "eu-spare-0 copying"},
	{check: "no-storm", record: "survey 1 0..10 nodes => [[ap-0 holding ap-0 0]]\nsurvey 1 8000..8010 nodes => [[ap-0 down ap-0 0]]", fault: cutOff,
		sound: "ap-0 down ap-0 0", planted: "ap-spare-0 holding ap-0 1"},
	{check: "obeyed", record: rolled, fault: rolling, sound: "Restarted", planted: "-UNKNOWN"},
	{check: "obeyed", record: twoEdits, sound: "OK", planted: "-UNKNOWN"},
	{check: "one-at-a-time", record: rolled, fault: rolling, sound: "ap-0 holding", planted: "ap-0 down"},
	{check: "one-edit", record: twoEdits, sound: "-UNKNOWN", planted: "OK"},
	{check: "one-edit", record: twoEdits, sound: "1050673152", planted: "1051721728"},
	{check: "applied", record: twoEdits, sound: "1050673152", planted: "1048576000"},
	{check: "restored", record: restoredAt, sound: "[a b]", planted: "[]"},
	{check: "restored", record: restoredAt, sound: "[a b]", planted: "[a b c]"},
	{check: "restored", record: restoredAt, sound: "[a b]", planted: "[b a]"},
	{check: "restored", record: restoredAt, sound: "Restored", planted: "-UNKNOWN"},
	{check: "restored", sound: "3000..3200", planted: "1000..1200", record: `backup.write 1 3000..3200 RPUSH k a => 1
		archive.at 2 8000..8000 restore 2000 => nil
		archive.key 2 8000..8500 restore 2000 => -UNKNOWN k was not restored: there was no such key`},
	{check: "covered", record: restoredAt, sound: "[0 8000]", planted: "[0 3400] [3600 8000]"},
	{check: "store-aside", record: restoredAt, fault: storeless, sound: "c => 3", planted: "c => -TRYAGAIN"},
	{check: "no-hole", record: "clear 1 0..9 MULTI ; DEL k ; EXEC => -UNKNOWN\nclear 1 0..9 SET k 2 => OK", sound: "-UNKNOWN", planted: "-TRYAGAIN"},
	{check: "waits", record: contended, profile: "contended", sound: "x => 2", planted: "x => -TRYAGAIN"},
	{check: "shared-hold", record: contended, sound: "x => 2", planted: "x => 1"},
	{check: "shared-hold", record: contended, sound: "GET y => 1", planted: "GET y => 2"},
	{check: "once-by-slot", record: oneId, sound: "=> 2", planted: "=> 1"},
	{check: "once-by-slot", record: oneId, sound: "-ERR", planted: "8"},
	{check: "load-aside", record: "aside.load-aside 1 3000..3100 SCRIPT LOAD s => OK", fault: out, sound: "OK", planted: "-TRYAGAIN"},
	{check: "keyless-aside", record: "aside.keyless-aside 1 3000..3100 EVAL s 0 => OK", fault: out, sound: "OK", planted: "-TRYAGAIN"},
	{check: "pubsub", record: lateMessages, fault: goesOut, sound: "2300..2400", planted: "2700..2800"},               // Out of their own order
	{check: "pubsub", record: lateMessages, fault: goesOut, sound: "PUBLISH news{b} a", planted: "PUBLISH news{a} a"}, // Its shard was not out
	{check: "pubsub", record: lateMessages, fault: goesOut, sound: "5000..5100", planted: "5400..5500"},               // It went to a shard that was not
}
