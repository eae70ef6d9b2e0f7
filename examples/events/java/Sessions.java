import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Configuration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.session.Session;
import org.springframework.session.SessionRepository;
import org.springframework.session.data.redis.config.annotation.web.http.EnableRedisHttpSession;
import org.springframework.session.data.redis.config.annotation.web.http.EnableRedisIndexedHttpSession;
import org.springframework.session.events.AbstractSessionEvent;

/** Spring Session in two regions: Sessions plain|indexed NEAR FAR */
public class Sessions {
    @Configuration
    @EnableRedisHttpSession
    static class Plain {}

    @Configuration
    @EnableRedisIndexedHttpSession
    static class Indexed {}

    public static void main(String[] args) throws Exception {
        var settings = args[0].equals("indexed") ? Indexed.class : Plain.class;
        try (var near = start(settings, args[1]); var far = start(settings, args[2])) {
            var events = new LinkedBlockingQueue<String>();
            far.addApplicationListener(event -> {
                if (event instanceof AbstractSessionEvent it) {
                    events.add(it.getClass().getSimpleName() + " " + it.getSessionId());
                }
            });
            if (settings == Indexed.class) {
                endSessions(repository(near), events);
            }
            logIn(repository(near), repository(far));
        }
    }

    static AnnotationConfigApplicationContext start(Class<?> settings, String address) {
        var parts = address.split(":");
        var context = new AnnotationConfigApplicationContext();
        context.registerBean(
                LettuceConnectionFactory.class, () -> new LettuceConnectionFactory(parts[0], Integer.parseInt(parts[1])));
        context.register(settings);
        context.refresh();
        return context;
    }

    @SuppressWarnings("unchecked")
    static SessionRepository<Session> repository(AnnotationConfigApplicationContext context) {
        return context.getBean(SessionRepository.class);
    }

    /** A login gives the session a new id, which is a RENAME, usually to another shard. */
    static void logIn(SessionRepository<Session> near, SessionRepository<Session> far) {
        for (var user : new String[] {"ada", "grace", "edsger", "barbara"}) {
            var visit = near.createSession();
            near.save(visit);
            var session = near.findById(visit.getId());
            session.changeSessionId();
            session.setAttribute(FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, user);
            near.save(session);
            require(far.findById(visit.getId()) == null, "the old id still works");
            require(far.findById(session.getId()).getAttributeNames().size() == 1, "the login is lost");
            if (far instanceof FindByIndexNameSessionRepository<?> index) {
                require(index.findByPrincipalName(user).containsKey(session.getId()), "the index lacks " + user);
            }
        }
    }

    /** The other region hears of a logout and of a timeout, once each. */
    static void endSessions(SessionRepository<Session> near, BlockingQueue<String> events) throws Exception {
        for (var end : new String[] {"Deleted", "Expired", "Deleted"}) {
            var session = near.createSession();
            session.setMaxInactiveInterval(Duration.ofSeconds(end.equals("Expired") ? 3 : 600));
            near.save(session);
            if (end.equals("Deleted")) {
                near.deleteById(session.getId());
            }
            for (var step : new String[] {"Created", end}) {
                var event = events.poll(30, TimeUnit.SECONDS);
                require(("Session" + step + "Event " + session.getId()).equals(event), event + " came for " + step);
            }
        }
    }

    static void require(boolean isSo, String complaint) {
        if (!isSo) {
            throw new AssertionError(complaint);
        }
    }
}
