package main

// The cases for requests across shards, conditional writes, eviction, tracking and notifications.

var longOut = &Fault{Kind: "shard-out", To: 16 * sec, End: 16 * sec, Nodes: words("ap-2", "eu-2"), Deaf: true}

const (
	twoBooks = `cross 1 0..400 MULTI ; APPEND x a, ; APPEND y a, ; RPUSH log a ; EXEC => -UNKNOWN
		cross 2 100..110 MGET x y => [nil nil]
		cross 3 300..310 GET x => a,
		cross 4 320..330 MGET y z => [a, nil]
		cross.watched 4 340..900 MULTI ; APPEND x b, ; EXEC => [4]
		cross 5 350..950 MULTI ; APPEND z c, ; GET x ; EXEC => [2 a,b,]
		cross 6 350..950 MULTI ; APPEND z d, ; WB.DONE q 1 ; EXEC => -EXECABORT STALE
		final.log 9 9000..9001 LRANGE log => [a]
		final.book 9 9000..9001 GET x => a,b,
		final.book 9 9000..9001 GET y => a,
		final.book 9 9000..9001 GET z => c,`
	bookedAcross = `lease.add 1 0..10 MULTI ; HSET h a queued ; RPUSH {q}ready a ; EXEC => -UNKNOWN
		lease.take 2 20..60 WB.TAKE BLOCK 1000 => [[11 a 1]]
		lease.look 2 61..62 HGET h a => queued
		lease.book 2 70..80 MULTI ; WB.DONE t 11 ; HINCRBY h a:11 1 ; EXEC => -UNKNOWN
		lease.book 2 90..99 MULTI ; WB.DONE t 11 ; HINCRBY h a:11 1 ; EXEC => -EXECABORT STALE
		final.lease 9 9000..9001 HGETALL h => [a queued a:11 1]`
	sideBySide = `beside.plain 1 0..200 LPOP p => job
		beside.crossed 1 0..210 LPOP c => job`
	oneTrio = `trio.write 1 0..10 MSET x a y a z a => OK
		trio.write 1 20..30 DEL x y z => -UNKNOWN
		trio.read 2 15..16 MGET x y z => [a a a]
		trio.read 2 40..50 MGET x y z => [nil nil nil]`
	splitTrio = `trio.write 1 0..10 MSET page:x a page:y a page:z a => OK
		trio.write 1 20..60 MSET page:x b page:y b page:z b => -UNKNOWN
		trio.read 2 40..50 MGET page:x page:y page:z => [b b b]`
	idlePops = `idle.0 1 0..200 LPOP k => nil
		idle.0 1 201..202 LPOP k => nil
		idle.0 1@ap-0 203..400 RPUSH k a => 1
		idle.0 1 401..600 LPOP k => a`
	twoSwaps = `swap 1 0..200 SET k 1:a IFEQ 0:first => OK
		swap 2 0..210 SET k 1:b IFEQ 0:first => nil
		swap 3 300..310 GET k => 1:a`
	pushedTwice = `resend.push 1 0..10 RPUSH {q}unique a => -UNKNOWN
		resend.push 1@ap-0 20..30 RPUSH {q}unique a => 1
		final.resend 9 9000..9001 LRANGE {q}unique => []
		final.resend 9 9000..9001 LRANGE {q}unique-done => [a]`
	twoTurns = `turn.take 1 0..200 MULTI ; SET turn a ; EXEC => [OK]
		turn.take 2@ap-0 0..400 MULTI ; SET turn b ; EXEC => [OK]`
	evictedPage = `keeper.set 1 0..10 SET page:lock 1 NX => OK
		page.set 2 0..10 SET page:a (100kB) => OK
		page.read 2 20..30 STRLEN page:a => 0
		page.read 2 40..50 STRLEN page:a => -TRYAGAIN
		keeper.read 9 9000..9001 EXISTS page:lock => 1`
	copied = `copy.read 1 0..10 GET k => nil
		tracked.write 2 0..200 INCR k => 1
		copy.told 1 210..210 (push) => [k]
		copy.read 1 3000..3001 GET other => nil`
	notified = `notice.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		noted 2 20..30 SET k 1 PX 100 => OK
		notice.message 1 20..30 (message) => [pmessage * __keyspace@0__:k set]
		notice.message 1 30..400 (message) => [pmessage * __keyspace@0__:k expired]
		notice.stayed 1 400..9000 (message) => nil`
	twoVersions = `function.load 1 0..10 FUNCTION LOAD REPLACE 'a' => lib
		function.load 1 20..40 FUNCTION LOAD REPLACE 'b' => lib
		function.load 2 20..41 FUNCTION LOAD REPLACE 'c' => lib
		function.call 3 50..51 FCALL version 1 {a} => b
		function.call 3 60..61 FCALL version 1 {b} => b`
	oneField = `field 1 0..200 HSETEX h PX 500 FIELDS 1 f a => 1
		field 2 300..301 HGET h f => a
		field 2 710..711 HGET h f => nil`
	heardAnyway = `sub.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		pub 2 5000..5200 PUBLISH ch a => 1
		sub.message 1 10..5200 (message) => [pmessage * ch a]`
	droppedAsItLeft = `sub.start 1 0..10 PSUBSCRIBE * => [psubscribe * 1]
		sub.dropped 1 4500..4600 (message) => nil
		pub 2 5000..5200 PUBLISH ch a => 1`
)

var featureCases = []testCase{
	{check: "cross-whole", record: twoBooks, sound: "GET y => a,", planted: "GET y => nil"},
	{check: "cross-whole", record: twoBooks, sound: "log => [a]", planted: "log => []"},
	{check: "cross-seen", record: twoBooks, sound: "[nil nil]", planted: "[a, nil]"},
	{check: "cross-seen", record: twoBooks, sound: "[nil nil]", planted: "[undone, nil]"},
	{check: "cross-seen", record: twoBooks, sound: "[2 a,b,]", planted: "[2 a,]"}, // WATCH missed the change of z
	{check: "cross-order", record: twoBooks, sound: "100..110", planted: "311..312"},
	{check: "refusals", record: twoBooks, sound: "GET z => c,", planted: "GET z => c,d,"},
	{check: "single", record: twoBooks, sound: "GET z => c,", planted: "GET z => c,c,"},
	{check: "saved", record: twoBooks, sound: "GET z => c,", planted: "GET z => nil"},
	{check: "cross-whole", record: bookedAcross, sound: "[a queued ", planted: "["},
	{check: "cross-seen", record: bookedAcross, sound: "=> queued", planted: "=> nil"},
	{check: "booked-once", record: bookedAcross, sound: "a:11 1]", planted: "a:11 2]"},
	{check: "all-booked", record: bookedAcross, sound: " a:11 1]", planted: "]"},
	{check: "stale", record: leasedTwice, sound: "2 1700..1800", planted: "2 700..800"},
	{check: "stale", record: leasedTwice + "\nlease.defer 2 1650..1690 WB.DEFER t 11 0 => -STALE", sound: "11 0 => -STALE", planted: "11 0 => OK"},
	{check: "pop-beside", record: sideBySide, sound: "0..210", planted: "0..400"},
	{check: "trio", record: oneTrio, sound: "[nil nil nil]", planted: "[nil a nil]"},
	{check: "trio", record: oneTrio, sound: "[a a a]", planted: "[nil nil nil]"},
	{check: "trio", record: "alike 1 0..1 MGET x y z => [2 2 2]", sound: "2]", planted: "nil]"},
	{check: "once", record: "first-reply 1 0..1 WB.ONCE id MSETNX x 1 y 1 => 1", sound: "=> 1", planted: "=> 0"},
	{check: "split", record: splitTrio, sound: "[b b b]", planted: "[a b a]"},
	{check: "split", record: splitTrio, sound: "-UNKNOWN", planted: "-TRYAGAIN"},
	{check: "one-name", record: "token.count 1 0..1 EXISTS x y z => 1", sound: "=> 1", planted: "=> 2"},
	{check: "one-name", record: "token.count 1 0..1 KEYS * => [x]", sound: "[x]", planted: "[]"},
	{check: "idle-write", record: idlePops, sound: "k => a", planted: "k => nil"},
	{check: "cut-reads", record: "x 1@ap-0 1010..1020 LPOP k => nil", sound: "1010..1020", planted: "2010..2020", fault: cutOff},
	{check: "minority", record: "x 1@ap-0 1010..1020 SET k v NX => nil", sound: "nil", planted: "OK", fault: cutOff},
	{check: "swap", record: twoSwaps, sound: "=> nil", planted: "=> OK"},
	{check: "swap", record: twoSwaps, sound: "=> 1:a", planted: "=> 0:first"},
	{check: "swap", record: twoSwaps, sound: "=> OK", planted: "=> nil"},
	{check: "resent", record: pushedTwice, sound: "[]", planted: "[a]"},
	{check: "resent", record: pushedTwice, sound: "[a]", planted: "[]"},
	{check: "fair-watch", record: twoTurns, sound: "b ; EXEC => [OK]", planted: "b ; EXEC => nil"},
	{check: "not-evicted", record: evictedPage, sound: "lock => 1", planted: "lock => 0"},
	{check: "evicted", record: evictedPage, sound: "-TRYAGAIN", planted: "100000"},
	{check: "evicted", record: evictedPage, sound: "kB) => OK", planted: "kB) => -OOM"},
	{check: "tracking", record: copied, sound: "[k]", planted: "[l]"},
	{check: "tracking", record: copied, sound: "[k]", planted: "[k]\ncopy.read 1 190..211 GET k => nil"}, // Told only ahead of the reply
	{check: "notified", record: notified, sound: ":k expired", planted: ":k set"},
	{check: "notified", record: notified, sound: ":k expired", planted: ":l expired"},
	{check: "notified", record: notified, sound: ":k set", planted: ":l set"},
	{check: "notified", record: notified, sound: "=> OK", planted: "=> -TRYAGAIN"},
	{check: "functions", record: twoVersions, sound: "{a} => b", planted: "{a} => a"},
	{check: "functions", record: twoVersions, sound: "{b} => b", planted: "{b} => c"},
	{check: "field", record: oneField, sound: "f => a", planted: "f => nil"},
	{check: "field-ended", record: oneField, sound: "f => nil", planted: "f => a"},
	{check: "once-aside", record: "aside.once-aside 1 3000..3100 WB.ONCE id SET k 1 => OK", sound: "OK", planted: "-TRYAGAIN", fault: out},
	{check: "goes-on", record: heardAnyway, sound: "10..5200", planted: "10..17000", profile: "unheard", fault: longOut},
	{check: "goes-on", record: droppedAsItLeft, sound: "1 0..10", planted: "1 4100..4110", profile: "unheard", fault: longOut},
}
