package judge

import (
	"fmt"
	"strings"
	"testing"

	"waybill/audit/record"
)

// Each case is a history in which `[good|bad]` marks a choice. With the good parts no check may
// object, and with the bad ones the named check must.
//
//	SESSION CALL-RETURN [OPTION...]: COMMAND -> REPLY [; COMMAND -> REPLY ...]
//	KEY = FINAL-VALUE
//
// Commands on one line are a pipeline. `a` stands for a token of six bytes.
var planted = []struct {
	name    string
	check   Check
	history string
}{
	{"a lost write", Saved, `
		1 0-1: APPEND c1 a -> 6
		c1 = [a|]`},
	{"two pops of one item", PoppedOnce, `
		1 0-1: RPUSH q1 x y -> 2
		2 2-3: LPOP q1 -> x
		3 2-3: BLPOP q1 1 -> q1,[y|x]`},
	{"a popped item still listed", PoppedOnce, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> x
		q1 = [|x]`},
	{"an item from nowhere", PoppedOnce, `
		2 2-3: LPOP q1 -> [nil|x]`},
	{"a move that copies", PoppedOnce, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LMOVE q1 q2 LEFT RIGHT -> UNKNOWN
		q1 = [|x]
		q2 = x`},
	{"an item that vanished with its pop", Accounted, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> broken:
		ledger q1 = [in-doubt x|]`},
	{"an item that vanished after a move", Accounted, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LMOVE q1 q2 LEFT RIGHT -> x
		3 4-5: LPOP q2 -> broken:
		ledger q2 = [undelivered x|]`},
	{"an undelivered item that was delivered", Ledger, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> x
		3 2-3: LPOP q1 -> broken:
		4 4-5: WB.UNCLAIMED q1 -> 1,x,0,eu-0,[in-doubt|undelivered]`},
	{"a requeued item that stays unclaimed", Ledger, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> broken:
		4 4-5: WB.UNCLAIMED q1 -> 1,x,0,eu-0,undelivered
		4 6-7: WB.REQUEUE q1 1 -> 1
		q1 = x
		ledger q1 = [|undelivered x]`},
	{"a ledger that fills by itself", Ledger, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> x
		ledger q1 = [|in-doubt x]`},
	{"overtaking", QueueOrder, `
		1 0-1: RPUSH q1 x -> 1
		2 [0|2]-3: RPUSH q1 y -> 2
		3 4-5: LPOP q1 -> y
		q1 = x`},
	{"a false nil", QueueOrder, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> nil
		3 [2|4]-5: LPOP q1 -> x`},
	{"a write ordered before an acknowledged one", RealTime, `
		1 0-1: APPEND c1 a -> 12
		2 [0|2]-3: APPEND c1 b -> 6
		c1 = b a`},
	{"a stale read", RealTime, `
		1 0-1: APPEND c1 a -> 6
		2 2-3 [readonly|]: STRLEN c1 -> 0
		c1 = a`},
	{"a lock with two holders", Porcupine, `
		1 0-2: SETNX s1 x -> 1
		2 1-3: SETNX s1 y -> [0|1]
		s1 = x`},
	{"a pop from the wrong end", Porcupine, `
		1 0-1: RPUSH l1 x -> 1
		1 2-3: [LPUSH|RPUSH] l1 y -> UNKNOWN
		2 4-5: LPOP l1 -> y
		l1 = x`},
	{"a read of a write that was undone", Values, `
		1 0-1: APPEND c1 a -> UNKNOWN
		2 2-3: APPEND c1 b -> 6
		3 2-3: GET c1 -> [bbbbbb|aaaaaa]
		c1 = b`},
	{"two writes that made one version", Values, `
		1 0-1: APPEND c1 a -> 6
		2 0-1: APPEND c1 b -> [12|6]
		c1 = a b`},
	{"missing one's own write", SerialOrder, `
		1 0-1: APPEND c1 a -> 6
		[2|1] 2-3 readonly: STRLEN c1 -> 0
		c1 = a`},
	{"going backward", SerialOrder, `
		1 0-9: APPEND c1 a -> 6
		2 1-2: STRLEN c1 -> 6
		[3|2] 3-4 readonly: STRLEN c1 -> 0
		c1 = a`},
	{"a job without its details", SerialOrder, `
		1 0-9: APPEND c1 a -> 6; RPUSH q1 x -> 1
		2 1-2: LPOP q1 -> x
		2 3-4: STRLEN c1 -> [6|0]
		c1 = a`},
	{"two readers who disagree on the order", SerialOrder, `
		1 0-9: APPEND c1 a -> 6
		2 0-9: APPEND c2 b -> 6
		3 1-2: STRLEN c1 -> 6; STRLEN c2 -> 0
		4 1-2: STRLEN c2 -> 6; STRLEN c1 -> [6|0]
		c1 = a
		c2 = b`},
	{"a torn MGET", SerialOrder, `
		1 0-9: APPEND c1 a -> 6; APPEND c2 b -> 6
		2 1-2: MGET c1 c2 -> [aaaaaa|nil],bbbbbb
		c1 = a
		c2 = b`},
	{"a pipeline in doubt, out of order", SerialOrder, `
		1 0-9: APPEND c1 a -> UNKNOWN; APPEND c1 b -> UNKNOWN
		c1 = [a b|b a]`},
	{"a write in doubt that follows a later one of its connection", SerialOrder, `
		1 0-3: APPEND c1 a -> UNKNOWN
		1 4-5 opened=[4|0]: APPEND c1 b -> 6
		c1 = b a`},
	{"a pop in doubt that takes what was pushed after the next write", LatePops, `
		1 0-3: BLPOP w1 1 -> UNKNOWN
		1 4-6: APPEND c1 a -> 6
		2 [5|7]-8: RPUSH w1 item -> 1
		c1 = a`},
	{"a move in doubt that had not happened by the next write", LatePops, `
		1 0-3: BLMOVE w1 w1moved LEFT RIGHT 1 -> UNKNOWN; APPEND c1 a -> 6
		1 4-5: LLEN w1moved -> [1|0]
		2 0-8: RPUSH w1 item -> 1
		c1 = a`},
	{"a pop that timed out and takes an item", LatePops, `
		1 0-3: BLPOP w1 1 -> nil
		2 4-5: RPUSH w1 item -> 1
		w1 = [item|]`},
	{"a key that outlives a flush", Flush, `
		1 0-1: SET z1 set -> OK; FLUSHALL -> [UNKNOWN|OK]
		1 2-3: MGET z1 -> set`},
	{"a flush that overtakes its pipeline", Flush, `
		1 0-1: FLUSHALL -> UNKNOWN; SET z1 set -> OK
		1 2-3: MGET z1 -> [set|nil]`},
	{"a refused flush that ran", Flush, `
		1 0-1: SET z1 set -> OK; FLUSHALL -> [UNKNOWN|TRYAGAIN]
		1 2-3: MGET z1 -> nil`},
	{"a flush that runs twice", Porcupine, `
		1 0-1: SET s1 x -> OK
		2 2-9: FLUSHALL -> OK
		1 3-4: SETNX s1 y -> 1
		1 5-6: GET s1 -> [y|nil]
		[s1 = y|]`},
	// The first draft of the audit took the good half for a breach.
	{"a WB.ONCE ahead of its pipeline", SerialOrder, `
		1 0-1: APPEND c1 a -> broken:; WB.ONCE id APPEND c1 b -> broken:
		[1 2-3: WB.ONCE id APPEND c1 b -> 6|]
		c1 = b a`},
	{"pipelined pushes out of order", SerialOrder, `
		1 0-9: RPUSH q1 x -> 1; RPUSH q1 y -> 2
		2 0-9: LPOP q1 -> [x|y]; LPOP q1 -> [y|x]`},
	{"two keys, each linearizable, against real time", SerialOrder, `
		1 0-2: APPEND c1 a -> 6
		2 [1|3]-4: APPEND c2 b -> 6
		3 0-9: MGET c1 c2 -> nil,bbbbbb
		c1 = a
		c2 = b`},
	{"a hole after a refusal", NoHoles, `
		1 0-1: STRLEN c0 -> 0; APPEND c{1}x a -> TRYAGAIN; APPEND c{[2|1]}y b -> 6
		c{[2|1]}y = b`},
	{"a hole across the slots of a strict pipeline", NoHoles, `
		1 0-91 [held|strict]: STRLEN c0 -> 0; APPEND c{1}x a -> TRYAGAIN; APPEND c{2}y b -> 6
		c{2}y = b`},
	{"a hole in a strict pipeline that came in pieces", NoHoles, `
		1 0-1 [trickled|strict-trickled]: APPEND c1 a -> TRYAGAIN; APPEND c1 b -> 6
		c1 = b`},
	{"a hole among writes in doubt", NoHoles, `
		1 0-1: APPEND c1 a -> UNKNOWN; APPEND c1 b -> UNKNOWN
		c1 = [a|b]`},
	{"half a transaction", Atomic, `
		1 0-1: EXEC APPEND c1 a APPEND c2 b -> UNKNOWN
		c1 = a
		c2 = [b|]`},
	{"a change that WATCH missed", Watch, `
		1 0-1: APPEND c1 a -> 6
		2 0-3 watched=[6|0]: EXEC APPEND c1 b APPEND c2 c -> 12,6
		c1 = a b
		c2 = c`},
	{"a write applied twice", Once, `
		1 0-1: WB.ONCE id APPEND c1 a -> UNKNOWN
		1 2-3: WB.ONCE id APPEND c1 a -> [6|12]
		c1 = a [|a]`},
	{"a repeat with another reply", Once, `
		1 0-1: RPUSH q1 x y -> 2
		2 2-3: WB.ONCE id LPOP q1 -> x
		2 4-5: WB.ONCE id LPOP q1 -> [x|y]
		q1 = y`},
	{"a refused write that applied", Refusals, `
		1 0-1: APPEND c1 a -> [UNKNOWN|TRYAGAIN]
		c1 = a`},
	{"a refused pop that took an item", Refusals, `
		1 0-1: RPUSH q1 x -> 1
		2 2-3: LPOP q1 -> [UNKNOWN|TRYAGAIN]
		cut 8-9
		ledger q1 = undelivered x`},
	{"an error of another kind", Errors, `
		1 0-1: APPEND c1 a -> [TRYAGAIN|ERR]`},
	{"a held write that did not wait", Hold, `
		1 0-[91|3] held: APPEND c1 a -> TRYAGAIN`},
	{"a strict pipeline that was cut short", Hold, `
		1 0-3 [held|strict]: APPEND c{1}x a -> TRYAGAIN; APPEND c{2}y b -> TRYAGAIN`},
	{"a strict pipeline that was refused for the one before it", Hold, `
		1 0-91 [held|strict]: APPEND c1 a -> TRYAGAIN
		1 92-93 [held|strict]: APPEND c1 b -> TRYAGAIN`},
	{"a write in a minority", Minority, `
		cut 1-[3|9]
		1 2-4: APPEND c1 a -> 6
		c1 = a`},
	{"a read in a minority", CutOffReads, `
		cut 1-9
		1 3-4 [readonly|]: STRLEN c1 -> 0`},
	{"a key that expires early", Expiry, `
		1 0-1: SET e1 held PX 5000 -> OK
		1 3-[5|4]: GET e1 -> nil`},
	{"a key that outlives its time", Expiry, `
		1 0-1: SET e1 held PX 2000 -> OK
		1 [3|4]-5: GET e1 -> held`},
	{"an expired key that comes back", Expiry, `
		1 0-1: SET e1 held PX 1000 -> OK
		1 2-4: GET e1 -> nil; GET e1 -> [nil|held]`},
	{"a full shard that refuses a pop", Errors, `
		1 0-1: [RPUSH q1 x|LPOP q1] -> OOM`},
	{"a blocking pop that does not wait", QueueOrder, `
		1 0-[5|1]: BLPOP q1 5 -> nil
		1 6-7: RPUSH q1 x -> 1
		q1 = x`},
	{"a scan that repeats a key", Scan, `
		1 0-1: SCAN 0 -> 7,` + fixedKeysBut0() + `
		1 2-3: SCAN 7 -> 0,[f0|f1]`},
	{"a repeat that gets a requeued item", Revoked, `
		1 0-1: RPUSH r1 x -> 1
		2 2-3: WB.ONCE id LPOP r1 -> broken:
		1 4-5: WB.REQUEUE r1 1 -> 1
		1 6-7: WB.ONCE id LPOP r1 -> [REVOKED|x]`},
	{"a repeat that is refused for no reason", Errors, `
		2 2-3: WB.ONCE id LPOP r1 -> broken:
		1 4-5: WB.REQUEUE r1 1 -> [1|0]
		1 6-7: WB.ONCE id LPOP r1 -> REVOKED`},
	{"a first reply that invites a resend", Resends, `
		1 0-1: APPEND c1 a -> [UNKNOWN|TRYAGAIN]; APPEND c2 b -> 6
		c2 = b`},
	{"a redirect on the plain address", Errors, `
		1 0-1 [unrouted|]: APPEND c1 a -> MOVED`},
	{"a redirected write that applied", Refusals, `
		1 0-1 unrouted: APPEND c1 a -> MOVED
		c1 = [|a]`},
	{"a write that passes a redirected one", NoHoles, `
		1 0-1 unrouted: APPEND c1 a -> MOVED; APPEND c1 b -> [MOVED|6]
		c1 = [|b]`},
	{"regions that differ", Recovery, `
		1 0-1: APPEND c1 a -> 6
		c1 = a
		[|us-east differs]`},
}

func TestEachPlantedBreachIsFoundAndItsTwinPasses(t *testing.T) {
	for _, test := range planted {
		t.Run(test.name, func(t *testing.T) {
			if breaches := Judge(parse(choose(test.history, 0))).Breaches; len(breaches) > 0 {
				t.Errorf("the sound history was condemned: %v", breaches)
			}
			if breaches := Judge(parse(choose(test.history, 1))).Breaches; breaches[test.check] == nil {
				t.Errorf("%s did not object; others said %v", test.check, breaches)
			}
		})
	}
}

func TestEveryCheckHasAPlantedBreach(t *testing.T) {
	tried := map[Check]bool{}
	for _, test := range planted {
		tried[test.check] = true
	}
	for _, check := range checks {
		if !tried[check.Check] {
			t.Errorf("nothing shows that %s can fail", check.Check)
		}
	}
}

func fixedKeysBut0() string {
	var keys []string
	for index := 1; index < record.FixedKeys; index++ {
		keys = append(keys, fmt.Sprint("f", index))
	}
	return strings.Join(keys, ",")
}
