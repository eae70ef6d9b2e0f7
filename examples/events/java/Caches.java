import io.lettuce.core.TrackingArgs;
import io.lettuce.core.support.caching.CacheAccessor;
import io.lettuce.core.support.caching.ClientSideCaching;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.csc.CacheConfig;

/** The client-side caches of Jedis and Lettuce: Caches jedis|lettuce NEAR FAR */
public class Caches {
    public static void main(String[] args) throws Exception {
        if (args[0].equals("jedis")) {
            var builder = RedisClient.builder()
                    .hostAndPort(HostAndPort.from(args[1]))
                    .clientConfig(DefaultJedisClientConfig.builder().resp3().build())
                    .cacheConfig(CacheConfig.builder().build());
            try (var reader = builder.build()) {
                run(args, reader::get, reader.getCache()::getSize);
            }
        } else {
            try (var client = io.lettuce.core.RedisClient.create("redis://" + args[1])) {
                var copies = new ConcurrentHashMap<String, String>();
                var reader = ClientSideCaching.enable(
                        CacheAccessor.forMap(copies), client.connect(), TrackingArgs.Builder.enabled());
                run(args, reader::get, copies::size);
            }
        }
    }

    static void run(String[] args, UnaryOperator<String> get, IntSupplier cached) throws Exception {
        try (var writer = new Jedis(HostAndPort.from(args[2]))) {
            for (int number = 1; number <= 8; number++) {
                var key = args[0] + ":" + number;
                writer.set(key, "old");
                if (!get.apply(key).equals("old") || cached.getAsInt() != number) {
                    throw new AssertionError(key + " was not cached");
                }
                writer.set(key, "new");
                for (int tries = 0; !get.apply(key).equals("new"); tries++) {
                    if (tries == 30_000) {
                        throw new AssertionError("the old value of " + key + " stays");
                    }
                    Thread.sleep(1);
                }
            }
        }
    }
}
