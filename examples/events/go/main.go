// The client-side caches of valkey-go and rueidis: cache LIBRARY plain|cluster NEAR FAR
package main

import (
	"fmt"
	"log"
	"os"
	"sync"
	"time"
)

type cache struct {
	set func(key, value string)
	// get also says whether the value came from the client's memory.
	get func(key string) (string, bool)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	open := map[string]func(string) cache{"valkey-go": openValkey, "rueidis": openRueidis}[os.Args[1]]
	reader, writer := open(os.Args[3]), open(os.Args[4])
	var all sync.WaitGroup
	for number := range 200 {
		all.Go(func() { try(fmt.Sprint(os.Args[1], ":", os.Args[2], ":", number), reader, writer) })
	}
	all.Wait()
}

func try(key string, reader, writer cache) {
	writer.set(key, "old")
	reader.get(key)
	if value, isHit := reader.get(key); value != "old" || !isHit {
		log.Fatal(key, " was not cached")
	}
	writer.set(key, "new")
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if value, _ := reader.get(key); value == "new" {
			return
		}
	}
	log.Fatal("the old value of ", key, " stays")
}
