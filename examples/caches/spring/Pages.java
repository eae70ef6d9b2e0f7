import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;

/** Spring's Redis cache, with its default settings. The first URL's region writes, and the second's checks. */
@EnableCaching
public class Pages {
    static final int COUNT = 100;
    static final AtomicInteger rendered = new AtomicInteger();

    @Cacheable(cacheNames = "pages", key = "#p0")
    public String page(int number) {
        rendered.incrementAndGet();
        return "page " + number;
    }

    @CachePut(cacheNames = "pages", key = "#p0")
    public String edit(int number) {
        return "edited";
    }

    @CacheEvict(cacheNames = "pages", key = "#p0")
    public void forget(int number) {}

    @CacheEvict(cacheNames = "pages", allEntries = true)
    public void forgetAll() {}

    static AnnotationConfigApplicationContext application(String url) {
        var context = new AnnotationConfigApplicationContext();
        context.registerBean(LettuceConnectionFactory.class,
                () -> new LettuceConnectionFactory(LettuceConnectionFactory.createRedisConfiguration(url)));
        context.registerBean(CacheManager.class,
                () -> RedisCacheManager.create(context.getBean(LettuceConnectionFactory.class)));
        context.register(Pages.class);
        context.refresh();
        return context;
    }

    /** By default the cache does not wait for its writes, and drops their errors. */
    static void await(String what, BooleanSupplier isDone) throws InterruptedException {
        for (int tries = 0; !isDone.getAsBoolean(); tries++) {
            if (tries == 200) throw new AssertionError(what);
            Thread.sleep(50);
        }
    }

    static long size(Cache cache) {
        return IntStream.range(0, COUNT).filter(number -> cache.get(number) != null).count();
    }

    public static void main(String[] urls) throws InterruptedException {
        try (var near = application(urls[0]); var far = application(urls[1])) {
            Pages pages = near.getBean(Pages.class);
            Cache own = near.getBean(CacheManager.class).getCache("pages");
            Cache other = far.getBean(CacheManager.class).getCache("pages");

            IntStream.range(0, COUNT).forEach(pages::page);
            await("all pages are cached", () -> size(other) == COUNT);
            IntStream.range(0, COUNT).forEach(far.getBean(Pages.class)::page);
            await("each is rendered once", () -> rendered.get() == COUNT);
            pages.edit(1);
            await("a page is replaced", () -> "edited".equals(other.get(1, String.class)));
            pages.forget(2);
            await("a page is evicted", () -> size(other) == COUNT - 1);
            own.putIfAbsent(2, "first");
            other.putIfAbsent(2, "second");
            await("the first putIfAbsent wins", () -> "first".equals(other.get(2, String.class)));
            pages.forgetAll();
            await("the cache is cleared", () -> size(other) == 0);
        }
    }
}
