package main

// Users that ask for more than they may, and the places where a secret could leak.

import (
	"fmt"
	"os"
	"strings"
)

// users gives the cluster file's table. All share one password. A client whose mode names a user logs in as that one.
func users(hash string) string {
	return fmt.Sprintf(`user = [{name = "default", role = "admin", scripts = true, password_hash = "%[1]s"}, `+
		`{name = "reader", role = "read-only", scripts = true, password_hash = "%[1]s"}, `+
		`{name = "confined", role = "read-write", scripts = true, keys = ["own:*"], channels = ["own:*"], databases = [0], password_hash = "%[1]s"}]`, hash)
}

var forbidden = map[string][][]string{
	"reader": {words("LPOP", hotList), words("BLPOP", hotList, "1"), words("WB.ONCE", "id", "LPOP", hotList), words("WB.DROP", hotList, "1"),
		words("EVAL", "return redis.call('LPOP', KEYS[1])", "1", hotList), words("PUBLISH", "own:news", "1"), words("ACL", "LIST")},
	"confined": {words("LPOP", hotList), words("LLEN", hotList), words("WB.ONCE", "id", "LPOP", hotList), words("WB.UNCLAIMED", hotList),
		words("LMOVE", hotList, "own:{q}", "LEFT", "RIGHT"), words("EVAL", "return redis.call('LPOP', ARGV[1])", "1", "own:{q}", hotList),
		words("PUBLISH", "other", "1"), words("PSUBSCRIBE", "*"), words("SELECT", "3"), words("ACL", "LIST")},
}

func trespassers(r *Run) {
	for user, cmds := range forbidden {
		r.Spawn(2, user, func(c *Client) { c.Hop().Do("trespass", pick(c.Rand, cmds)...) })
	}
	r.Spawn(1, "", func(c *Client) {
		c.Hop().Do("secret", pick(c.Rand, [][]string{words("INFO", "everything"), words("CLIENT", "LIST"), words("SLOWLOG", "GET", "100")})...)
		c.Nap(sec)
	})
}

// WasDenied says that a trespasser was refused for what it asked.
func (op *Op) WasDenied() bool { return op.Role == "trespass" && op.Failed("NOPERM") }

func holdsSecret(s string) bool {
	return strings.Contains(s, password) || strings.Contains(s, "$argon2") || strings.Contains(s, "PRIVATE KEY")
}

func (r *Run) lookForSecrets() {
	for _, node := range r.Nodes() {
		r.Saw("no-secret", !holdsSecret(string(must(os.ReadFile(r.dir+"/cluster/logs/"+node+".log")))), "the log of %s holds a secret", node)
	}
}

func checkUsers(h *History, r *Report) {
	for _, op := range h.Of("trespass") {
		mayBeInDoubt := op.Cmd[0] == "EVAL" // Only a script reaches a shard before it is refused.
		r.Expect("permissions", !op.Done() && (mayBeInDoubt || !op.Failed("UNKNOWN")), op.Got, "%v", op)
	}
	each(h.Of("secret"), func(op *Op) {
		r.Expect("no-secret", !holdsSecret(fmt.Sprint(op.Reply)), op.Got, "%v holds a secret", op)
	})
}
