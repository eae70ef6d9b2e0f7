package main

import (
	"context"
	"time"

	"github.com/redis/rueidis"
)

func openRueidis(address string) cache {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}})
	check(err)
	return cache{
		set: func(key, value string) {
			check(client.Do(context.Background(), client.B().Set().Key(key).Value(value).Build()).Error())
		},
		get: func(key string) (string, bool) {
			result := client.DoCache(context.Background(), client.B().Get().Key(key).Cache(), time.Hour)
			value, err := result.ToString()
			check(err)
			return value, result.IsCacheHit()
		},
	}
}
