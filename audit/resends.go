package main

// A list that ignores re-sent items. Producers send each push to several nodes: at once, until it succeeds, and later.

const (
	uniqueList, uniqueDone = "{q}unique", "{q}unique-done"
	uniquePushes           = `clients.unique_pushes = ["` + uniqueList + `"]`
)

func resends(r *Run) {
	r.AtEnd("final.resend", "LRANGE", uniqueList)
	r.AtEnd("final.resend", "LRANGE", uniqueDone)
	for range 24 {
		var past [][]string
		r.Spawn(1, "", func(c *Client) {
			job := c.Unique()
			cmd := words("RPUSH", uniqueList, job)
			if c.Intn(3) == 0 {
				cmd = multi(words("HSET", "resent:"+job, "state", "queued"), cmd)
			}
			if rival := r.NewClient(""); c.Intn(3) == 0 {
				r.clients.Add(1)
				go func() { defer r.clients.Done(); rival.Hop().Do("resend.push", cmd...); rival.Close() }()
			}
			for !c.Hop().Do("resend.push", cmd...).Done() && !r.isOver.Load() {
			}
			if past = append(past, cmd); c.Intn(3) == 0 {
				c.Hop().Do("resend.push", past[max(0, len(past)-1-c.Intn(20))]...)
			}
		})
	}
	r.Spawn(12, "", func(c *Client) { c.Do("resend.take", "BLMOVE", uniqueList, uniqueDone, "LEFT", "RIGHT", "1") })
}

// lastWord is the last argument of a command, or of a transaction's last command.
func lastWord(op *Op) string {
	cmds, _ := op.Steps()
	last := cmds[len(cmds)-1]
	return last[len(last)-1]
}

func checkResends(h *History, r *Report) {
	copies := map[string]int{}
	for _, jobs := range h.Final("final.resend", "LRANGE") {
		each(jobs, func(job any) { copies[text(job)]++ })
	}
	for job, pushes := range groupBy(h.Of("resend.push"), lastWord) {
		least, most := 0, 0
		for _, push := range pushes {
			if push.Done() {
				least = 1
			}
			if !push.Refused() && (most == 0 || push.Got-pushes[0].Sent > 290*sec) {
				most++
			}
		}
		r.Expect("resent", least <= copies[job] && copies[job] <= most, pushes[0].Got, "%s was queued %d times by %v", job, copies[job], pushes)
	}
}
