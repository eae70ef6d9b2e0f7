// Spring Data Redis with a consumer group. Run it with the argument `work` or `produce`.

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import org.springframework.data.redis.RedisSystemException;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.connection.stream.Consumer;
import org.springframework.data.redis.connection.stream.ReadOffset;
import org.springframework.data.redis.connection.stream.StreamOffset;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.data.redis.stream.StreamMessageListenerContainer;
import org.springframework.data.redis.stream.StreamMessageListenerContainer.StreamReadRequest;

public class Jobs {
  static final String STREAM = "jobs", GROUP = "workers", REGION = System.getenv("REGION");

  public static void main(String[] args) throws InterruptedException {
    var url = System.getenv("REDIS_URL");
    // Lettuce must wait for a reply for longer than the hold.
    var patient = LettuceClientConfiguration.builder().commandTimeout(Duration.ofSeconds(700)).build();
    var factory = new LettuceConnectionFactory(LettuceConnectionFactory.createRedisConfiguration(url), patient);
    factory.start();
    var redis = new StringRedisTemplate(factory);
    if (args[0].equals("work")) {
      work(factory, redis);
    } else {
      produce(redis);
    }
  }

  static void work(LettuceConnectionFactory factory, StringRedisTemplate redis) throws InterruptedException {
    try {
      redis.opsForStream().createGroup(STREAM, ReadOffset.from("0"), GROUP);
    } catch (RedisSystemException error) {
      if (!error.getMostSpecificCause().getMessage().startsWith("BUSYGROUP")) throw error;
    }
    var container = StreamMessageListenerContainer.create(factory);
    // By default the first error ends the subscription for good.
    var request = StreamReadRequest.builder(StreamOffset.create(STREAM, ReadOffset.lastConsumed()))
        .consumer(Consumer.from(GROUP, REGION))
        .autoAcknowledge(false)
        .cancelOnError(error -> false)
        .build();
    container.register(request, entry -> {
      record("ran", entry.getValue().get("name"));
      redis.opsForStream().acknowledge(GROUP, entry);
    });
    container.start();
    Thread.currentThread().join();
  }

  static void produce(StringRedisTemplate redis) {
    var threads = Executors.newFixedThreadPool(25);
    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(name -> threads.execute(() -> {
      try {
        redis.opsForStream().add(STREAM, Map.of("name", name));
        record("queued", name);
      } catch (RuntimeException error) {
        error.printStackTrace();
        record("error", name);
      }
    }));
  }

  static void record(String event, String name) {
    var line = event + " " + name + " " + REGION + " " + System.currentTimeMillis() / 1e3 + "\n";
    try {
      Files.writeString(Path.of(System.getenv("JOB_FOLDER"), "events"), line, StandardOpenOption.APPEND);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
