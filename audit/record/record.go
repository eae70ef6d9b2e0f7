// Package record holds what clients sent and got back, and which faults were in force. It is all
// that the judges see.
package record

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

// Outcome is what the documents let a client conclude from a reply.
type Outcome int

const (
	Answered   Outcome = iota
	Refused            // not applied, and never will be
	InDoubt            // may or may not be applied
	Unexpected         // an error that none of the audit's commands should get
)

// Broken starts the Error of an op that got no reply at all.
const Broken = "broken: "

// Op is one command, or one whole transaction. Times are on the recorder's monotonic clock.
type Op struct {
	Session int    // one application thread, across its connections
	Batch   int    // ops that were sent as one pipeline share it
	Node    string // such as "eu-1"
	Opened  time.Duration
	Call    time.Duration
	Return  time.Duration

	Args    []string   // without WB.ONCE and its id
	Queued  [][]string `json:",omitempty"` // what came between MULTI and this EXEC
	Once    string     `json:",omitempty"`
	Watched *Watch     `json:",omitempty"`
	Mode    Mode       `json:",omitempty"`

	Reply any    `json:",omitempty"` // nil, a string (numbers too), or a []any of those
	Error string `json:",omitempty"`
}

// Watch is the length that a key was read to have, after WATCH and before MULTI.
type Watch struct {
	Key    string
	Length int
}

// Mode is what a connection asked for when it opened.
type Mode string

const (
	Plain    Mode = ""
	ReadOnly Mode = "readonly"
	Held     Mode = "held"
	// Strict is Held, with WB.WRITES STRICT at the head of each pipeline.
	Strict Mode = "strict"
	// Trickled asks for nothing, but its pipelines leave in pieces, with pauses between them.
	Trickled Mode = "trickled"
	// StrictTrickled is Trickled with strict pipelines, which nothing holds, so faults cut them short.
	StrictTrickled Mode = "strict-trickled"
	// Dripped is Trickled with one whole command in each piece.
	Dripped Mode = "dripped"
	// Routed is go-redis's cluster client, which chooses among the region's nodes and follows MOVED.
	Routed Mode = "routed"
	// Unrouted is a connection to a cluster address that sends any key, and takes MOVED for a refusal.
	Unrouted Mode = "unrouted"
)

func (m Mode) IsStrict() bool { return m == Strict || m == StrictTrickled }

func (m Mode) Trickles() bool { return m == Trickled || m == StrictTrickled || m == Dripped }

// Holds says whether the connection's writes wait out an outage.
func (m Mode) Holds() bool { return m == Held || m == Strict }

// HoldLimit is the argument of WB.HOLD on such a connection.
const HoldLimit = 90 * time.Second

func (op *Op) Outcome() Outcome {
	word, _, _ := strings.Cut(op.Error, " ")
	switch word {
	case "":
		return Answered
	case "TRYAGAIN", "OOM":
		return Refused
	case "ERR":
		if op.Mode == Routed && op.Args[0] == "SCAN" && strings.Contains(op.Error, "answers may not add up") {
			return Refused
		}
	case "MOVED":
		if op.Mode == Routed || op.Mode == Unrouted {
			return Refused
		}
	case "UNKNOWN", strings.TrimSpace(Broken):
		return InDoubt
	}
	return Unexpected
}

// Broke says whether the connection broke, or the client gave up, before any reply.
func (op *Op) Broke() bool { return strings.HasPrefix(op.Error, Broken) }

// Connection tells a session's connections apart.
type Connection struct {
	Session int
	Opened  time.Duration
}

func (op *Op) Connection() Connection { return Connection{op.Session, op.Opened} }

func (op *Op) String() string {
	command := strings.Join(op.Args, " ")
	if op.Queued != nil {
		command = fmt.Sprint("MULTI ", op.Queued, " EXEC")
	}
	if op.Once != "" {
		command = "WB.ONCE " + op.Once + " " + command
	}
	answer := op.Error
	if answer == "" {
		answer = fmt.Sprint(op.Reply)
	}
	if len(answer) > 120 {
		answer = fmt.Sprintf("(%d bytes) ...%s", len(answer), answer[len(answer)-60:])
	}
	return fmt.Sprintf("%.3f-%.3f session %d batch %d at %s %s (opened %.3f): %.200s -> %s",
		op.Call.Seconds(), op.Return.Seconds(), op.Session, op.Batch, op.Node, op.Mode,
		op.Opened.Seconds(), command, answer)
}

// Fault was certainly in force from From to Until; Began and Ended enclose it.
type Fault struct {
	Kind                      string
	Began, From, Until, Ended time.Duration
	Down                      []string    `json:",omitempty"` // nodes that do not run
	Cut                       [][2]string `json:",omitempty"` // regions cut apart, both ways
}

// Unclaimed is an entry of a list's ledger.
type Unclaimed struct{ ID, Item, State string }

// State is the data as one region shows it, once all faults and clients have ended.
type State struct {
	Strings map[string]string
	Lists   map[string][]string
	Ledgers map[string][]Unclaimed
}

// History is a whole run.
type History struct {
	Started  time.Time
	Nodes    []string
	Faults   []Fault
	Final    map[string]*State // by region
	Troubles []string          // what an operator saw go wrong: a crash, a node that never came back
	Ops      []*Op             `json:"-"` // each session's in the order sent
}

// RegionOf turns "us-east-2" into "us-east".
func RegionOf(node string) string { return node[:strings.LastIndexByte(node, '-')] }

// Recorder gathers a History from many goroutines.
type Recorder struct {
	mutex   sync.Mutex
	History History
}

func NewRecorder() *Recorder { return &Recorder{History: History{Started: time.Now()}} }

func (r *Recorder) Now() time.Duration { return time.Since(r.History.Started) }

func (r *Recorder) Add(ops []*Op) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.History.Ops = append(r.History.Ops, ops...)
}

func (r *Recorder) AddFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.History.Faults = append(r.History.Faults, fault)
}

func (r *Recorder) Trouble(format string, args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	when := fmt.Sprintf("%.3f ", r.Now().Seconds())
	r.History.Troubles = append(r.History.Troubles, when+fmt.Sprintf(format, args...))
}

// Save writes one line of JSON for the history, and then one for each op.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	if err := encoder.Encode(h); err != nil {
		return err
	}
	for _, op := range h.Ops {
		if err := encoder.Encode(op); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReader(file))
	history := &History{}
	if err := decoder.Decode(history); err != nil {
		return nil, err
	}
	for {
		op := &Op{}
		if err := decoder.Decode(op); err == io.EOF {
			return history, nil
		} else if err != nil {
			return nil, err
		}
		history.Ops = append(history.Ops, op)
	}
}
