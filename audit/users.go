package main

// Users that ask for more than they may, and the places where a secret could leak.

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"
)

// users gives the cluster file's table. All share one password. A client whose mode names a user logs in as that one.
func users(hash string) string {
	return fmt.Sprintf(`user = [{name = "default", role = "admin", scripts = true, password_hash = "%[1]s"}, `+
		`{name = "reader", role = "read-only", scripts = true, password_hash = "%[1]s"}, `+
		`{name = "strict-user", role = "read-write", strict_writes = true, password_hash = "%[1]s"}, `+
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
	for _, addr := range r.configured("http") {
		page := must(http.Get("http://" + addr + "/metrics"))
		metrics := string(must(io.ReadAll(page.Body)))
		if page.Body.Close(); !strings.Contains(metrics, "waybill_") {
			giveUp("%s has no metrics: %.80s", addr, metrics)
		}
		r.Saw("no-secret", !holdsSecret(metrics), "the metrics at %s hold a secret", addr)
	}
}

// configured gives every node's address of one kind, from the cluster file.
func (r *Run) configured(kind string) (addrs []string) {
	file := string(must(os.ReadFile(r.dir + "/cluster/cluster.toml")))
	for _, found := range regexp.MustCompile(`(?m)^`+kind+` = "(.*)"`).FindAllStringSubmatch(file, -1) {
		addrs = append(addrs, found[1])
	}
	return addrs
}

// intruders shake hands at the peer ports with no certificate, or with one that they have signed themselves.
// A node that refuses a certificate sends an alert. One that takes it waits for more.
func intruders(r *Run) {
	public, private, _ := ed25519.GenerateKey(nil)
	form := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), DNSNames: r.Nodes(), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	forged := &tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(nil, form, form, public, private))}, PrivateKey: private}
	addrs := r.configured("peer")
	r.Spawn(1, "", func(c *Client) {
		shown, i := pick(c.Rand, []*tls.Certificate{{}, forged}), c.Intn(len(addrs))
		op := &Op{Role: "intruder", Client: c.id, Node: r.Nodes()[i], Cmd: words("(handshake)", fmt.Sprint(len(shown.Certificate))), Sent: r.Now()}
		config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shown, nil }}
		if link, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * sec}, "tcp", addrs[i], config); err != nil {
			op.Err = "UNSENT " + err.Error()
		} else {
			link.SetReadDeadline(time.Now().Add(3 * sec))
			if _, err = link.Read(make([]byte, 1)); err != nil && !os.IsTimeout(err) {
				op.Err = "BROKEN " + err.Error()
			}
			link.Close()
		}
		op.Got = r.Now()
		r.Write(line{Op: op})
		c.Nap(400 * ms)
	})
}

func checkUsers(h *History, r *Report) {
	for _, op := range h.Of("trespass") {
		mayBeInDoubt := op.Cmd[0] == "EVAL" // Only a script reaches a shard before it is refused.
		r.Expect("permissions", !op.Done() && (mayBeInDoubt || !op.Failed("UNKNOWN")), op.Got, "%v", op)
	}
	for _, op := range h.Of("intruder") {
		if !op.Failed("UNSENT") && !h.WasDeaf(op) {
			r.Expect("peer-link", !op.Done(), op.Got, "%v is not turned away", op)
		}
	}
	each(h.Of("secret"), func(op *Op) {
		r.Expect("no-secret", !holdsSecret(fmt.Sprint(op.Reply)), op.Got, "%v holds a secret", op)
	})
}
