package main

// A raw RESP client that records all that it does, and never sends anything again by itself.

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// patience is how long a client waits for a reply. It is longer than any pause that the faults make.
const patience = 15 * sec

// padding stands in the record for an argument of 3 MB.
const padding = "(3 MB)"

// bulk stands in the record for an argument of 100 kB.
const bulk = "(100 kB)"

// widening stands in the record for 1,000 bytes at the end of an item.
const widening = "(1kB)"

var wide = strings.Repeat("~", 1000)

type Client struct {
	*rand.Rand
	run      *Run
	id       int
	node     string
	mode     string
	from     net.IP // Its own address, if it needs one
	patience Time
	conns    map[string]*conn // By node
	names    int

	isNarrow   bool // Its packets and its receive buffer are small
	quitsAfter int  // If this is not zero, it resets its connection after so many replies of a pipeline
}

type conn struct {
	net.Conn // The socket, or TLS over it
	socket   *net.TCPConn
	id       int
	input    *bufio.Reader
	onPush   func(push)
}

type replyError string

// push is a RESP3 message that answers no command.
type push []any

func (r *Run) NewClient(node string) *Client {
	id := r.NextId()
	return &Client{Rand: rand.New(rand.NewSource(r.seed<<32 + int64(id))), run: r, id: id, node: node, patience: patience, conns: map[string]*conn{}}
}

// Hop makes the next commands go to a random node. Connections stay open, as in a pool.
func (c *Client) Hop() *Client {
	c.node = pick(c.Rand, c.run.Nodes())
	return c
}

// Unique gives a word that is used once in the run.
func (c *Client) Unique() string {
	c.names++
	return fmt.Sprintf("%d.%d", c.id, c.names)
}

// Nap sleeps for a random time of up to `most`.
func (c *Client) Nap(most Time) { time.Sleep(between(c.Rand, 0, most)) }

func (c *Client) Do(role string, cmd ...string) *Op { return c.Pipe(role, 0, cmd)[0] }

// Route sends a command as a cluster client does: it leaves a node that it cannot reach.
func (c *Client) Route(role string, cmd ...string) {
	if c.Do(role, cmd...).Failed("UNSENT") {
		c.node = pick(c.Rand, nodesOf(regionOf(c.node)))
	}
}

// Multi sends a transaction, and records the reply to its EXEC.
func (c *Client) Multi(role string, cmds ...[]string) *Op { return c.Do(role, multi(cmds...)...) }

func multi(cmds ...[]string) []string {
	joined := []string{"MULTI"}
	for _, cmd := range cmds {
		joined = append(append(joined, ";"), cmd...)
	}
	return append(joined, ";", "EXEC")
}

// Pipe sends the commands without waiting for replies: all at once, or with a gap between them.
func (c *Client) Pipe(role string, gap Time, cmds ...[]string) (ops []*Op) {
	batch, sent, begun := c.run.NextId(), make(chan *Op, len(cmds)), c.run.Now()
	link, err := c.connect()
	newOp := func(cmd []string, at Time) *Op {
		return &Op{Role: role, Client: c.id, Conn: link.id, Batch: batch, Node: c.node, Mode: c.mode, Database: c.run.database, Cmd: cmd, Sent: at}
	}
	if err != nil {
		op := newOp(cmds[0], begun)
		op.Got, op.Err = c.run.Now(), "UNSENT "+err.Error()
		c.run.Write(line{Op: op})
		time.Sleep(100 * ms)
		return []*Op{op}
	}
	send := func() {
		defer close(sent)
		var output []byte
		for i, cmd := range cmds {
			sent <- newOp(cmd, c.run.Now())
			if output = encode(output, cmd); gap > 0 || i == len(cmds)-1 {
				if _, err := link.Write(output); err != nil {
					return
				}
				output = output[:0]
				time.Sleep(gap)
			}
		}
	}
	if len(cmds) == 1 {
		send()
	} else {
		go send()
	}
	hasFailed := false
	for op := range sent {
		if err == nil {
			if err = link.receive(op, c.patience+op.Blocks()); err != nil {
				c.Reset()
			}
		}
		if op.Got = c.run.Now(); err != nil {
			op.Err = "BROKEN " + err.Error()
		}
		hasFailed = hasFailed || !op.Done()
		c.run.Write(line{Op: op})
		if ops = append(ops, op); len(ops) == c.quitsAfter && err == nil {
			err = errors.New("the client has quit")
			c.Reset()
		}
	}
	if hasFailed {
		time.Sleep(50 * ms) // So that a client that is refused does not spin.
	}
	return ops
}

// Reset drops the connection to the present node, as a client that crashes does.
func (c *Client) Reset() {
	if link := c.conns[c.node]; link != nil {
		link.socket.SetLinger(0)
		link.socket.Close()
		delete(c.conns, c.node)
	}
}

func (c *Client) Close() {
	for _, link := range c.conns {
		link.Close()
	}
	clear(c.conns)
}

func (c *Client) connect() (*conn, error) {
	if link := c.conns[c.node]; link != nil {
		return link, nil
	}
	link, dialer := &conn{id: c.run.NextId()}, net.Dialer{Timeout: 2 * sec}
	if c.from != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: c.from}
	}
	if c.isNarrow {
		dialer.Control = narrow
	}
	addr := c.run.addrs[c.node].Addr
	if c.mode == "cluster" {
		addr = c.run.addrs[c.node].ClusterAddr
	}
	socket, err := dialer.Dial("tcp", addr)
	if err != nil {
		return link, err
	}
	link.Conn, link.socket = socket, socket.(*net.TCPConn)
	setUps := map[string][][]string{
		"stale":     {{"READONLY"}},
		"hold":      {{"WB.HOLD", "1800000"}},
		"strict":    {{"WB.WRITES", "STRICT"}},
		"go-redis":  {{"CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.23)"}},
		"glide":     {{"CLIENT", "SETINFO", "LIB-NAME", "GlidePy"}},
		"tracking":  {{"HELLO", "3"}, {"CLIENT", "TRACKING", "ON"}},
		"broadcast": {{"HELLO", "3"}, {"CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "tracked:"}},
	}[c.mode]
	if c.run.tls != nil {
		secured := tls.Client(socket, c.run.tls)
		socket.SetReadDeadline(time.Now().Add(patience))
		if err := secured.Handshake(); err != nil {
			socket.Close()
			return link, err
		}
		if link.Conn = secured; forbidden[c.mode] != nil || c.mode == "strict-user" {
			setUps = [][]string{words("AUTH", c.mode, password)}
		} else if c.mode != "stranger" {
			setUps = append([][]string{words("AUTH", password)}, setUps...)
		}
	}
	link.input, link.onPush = bufio.NewReader(link.Conn), func(message push) { c.notePush(link, message) }
	if c.run.database != "" {
		setUps = append(setUps, words("SELECT", c.run.database))
	}
	for _, setUp := range setUps {
		op := &Op{Cmd: setUp}
		link.Write(encode(nil, setUp))
		if err := link.receive(op, patience); err != nil || !op.Done() {
			link.Close()
			return link, fmt.Errorf("%s failed: %v %s", setUp[0], err, op.Err)
		}
	}
	c.conns[c.node] = link
	return link, nil
}

func narrow(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		must(0, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536))
		must(0, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 20_000))
	})
}

// receive reads the op's reply: the last one, if it is a transaction.
func (link *conn) receive(op *Op, patience Time) (err error) {
	link.SetReadDeadline(time.Now().Add(patience))
	for range split(op.Cmd) {
		if op.Reply, err = link.nextReply(); err != nil {
			return err
		}
	}
	if message, ok := op.Reply.(replyError); ok {
		op.Reply, op.Err = nil, string(message)
	}
	return nil
}

func (link *conn) nextReply() (any, error) {
	for {
		reply, err := decode(link.input)
		message, isPush := reply.(push)
		if !isPush {
			return reply, err
		}
		link.onPush(message)
	}
}

// split gives the commands of a transaction, or the one command.
func split(words []string) [][]string {
	cmds, start := [][]string{}, 0
	for i, word := range words {
		if word == ";" {
			cmds, start = append(cmds, words[start:i]), i+1
		}
	}
	return append(cmds, words[start:])
}

func encode(output []byte, words []string) []byte {
	for _, cmd := range split(words) {
		output = fmt.Appendf(output, "*%d\r\n", len(cmd))
		for _, word := range cmd {
			word = expand(word)
			output = fmt.Appendf(output, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	return output
}

// expand gives what a word of the record stands for.
func expand(word string) string {
	switch item, isWide := strings.CutSuffix(word, widening); {
	case word == padding:
		return strings.Repeat("x", 3_000_000)
	case word == bulk:
		return strings.Repeat("x", 100_000)
	case isWide:
		return item + wide
	}
	return word
}

// shorten gives the word that stands for an item in the record.
func shorten(item string) string {
	if head, isWide := strings.CutSuffix(item, wide); isWide {
		return head + widening
	}
	return item
}

func decode(input *bufio.Reader) (any, error) {
	head, err := input.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, rest := head[0], strings.TrimSpace(head[1:])
	size, _ := strconv.Atoi(rest)
	switch {
	case kind == '+' || kind == ':':
		return rest, nil
	case kind == '-':
		return replyError(rest), nil
	case size < 0 || kind == '_':
		return nil, nil
	case kind == '$':
		data := make([]byte, size+2)
		_, err := io.ReadFull(input, data)
		return shorten(string(data[:size])), err
	case kind == '*' || kind == '>' || kind == '%':
		if kind == '%' {
			size *= 2
		}
		items := make([]any, size)
		for i := range items {
			if items[i], err = decode(input); err != nil {
				return nil, err
			}
			if message, ok := items[i].(replyError); ok {
				items[i] = "-" + string(message)
			}
		}
		if kind == '>' {
			return push(items), nil
		}
		return items, nil
	}
	return nil, fmt.Errorf("not RESP: %q", head) // Stock clients drop the connection too.
}

func words(all ...string) []string { return all }

func pick[T any](dice *rand.Rand, choices []T) T { return choices[dice.Intn(len(choices))] }

func between(dice *rand.Rand, least, most Time) Time {
	return least + Time(dice.Int63n(int64(most-least)+1))
}
