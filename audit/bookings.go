package main

// What leases add when jobs have hashes in other shards. A producer saves and queues a job in one step, and a worker books it in its hash.

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// hashOf gives a job's hash, which it shares with others so that there are few to read at the end.
func (c *Client) hashOf(job string) string {
	key := fmt.Sprint("loads", crc32.ChecksumIEEE([]byte(job))%256)
	c.run.AtEnd("final.lease", "HGETALL", key)
	return key
}

// savedJobs gives the jobs that producers saved in the hashes, and each "job:token" as often as it was booked there.
func savedJobs(h *History) (saved map[string]bool, bookings []any) {
	saved = map[string]bool{}
	for _, fields := range h.Final("final.lease", "HGETALL") {
		for i := 0; i < len(fields); i += 2 {
			if !strings.Contains(text(fields[i]), ":") {
				saved[text(fields[i])] = true
				continue
			}
			for range number(fields[i+1]) {
				bookings = append(bookings, fields[i])
			}
		}
	}
	return saved, bookings
}

func checkSavedJobs(h *History, r *Report) {
	saved, _ := savedJobs(h)
	looks := groupBy(h.Of("lease.look"), lastWord)
	for name, j := range readLeasedJobs(h) {
		if j.add == nil || j.add.Cmd[0] != "MULTI" {
			continue
		}
		r.Expect("cross-whole", saved[name] == (len(j.bookings)+j.buried+j.waiting > 0), j.add.Got, "saved in its hash: %v; %v", saved[name], j)
		for _, look := range looks[name] {
			r.Expect("cross-seen", !look.Done() || look.Reply != nil, look.Got, "%v misses the job that its worker holds: %v", look, j)
		}
	}
}
