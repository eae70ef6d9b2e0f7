"""Django's own Redis cache and django-redis, with their default settings. One region writes, and another checks.

python with_django.py NEAR_URL FAR_URL [MEGABYTES_OF_PAGES]
"""

# mypy: disable-error-code="import-not-found,import-untyped"

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from django.conf import settings
from django.core.cache import caches

BACKENDS = {"django": "django.core.cache.backends.redis.RedisCache", "django-redis": "django_redis.cache.RedisCache"}
PAGES = {f"page:{number}": {"number": number} for number in range(100)}


def try_one_key(backend: str) -> None:
    near, far = caches[f"{backend} near"], caches[f"{backend} far"]
    near.set("greeting", ["hello"])
    assert far.get("greeting") == ["hello"] and far.has_key("greeting")
    assert near.add("lock", 1, 30) and not far.add("lock", 2, 30)
    assert (near.incr("lock", 5), far.decr("lock")) == (6, 5)
    assert near.get_or_set("made", lambda: 1) == far.get_or_set("made", lambda: 2)
    assert near.incr_version("made") == 2 and far.get("made", version=2) == 1
    assert near.delete("lock") and far.get("lock") is None
    assert near.touch("greeting", 1)
    time.sleep(1.5)
    assert far.get("greeting") is None


def try_many_keys(backend: str) -> None:
    near, far = caches[f"{backend} near"], caches[f"{backend} far"]
    near.set_many(PAGES)
    assert far.get_many(PAGES) == PAGES
    near.delete_many(PAGES)
    assert far.get_many(PAGES) == {}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda side: caches[f"{backend} {side}"].set_many(PAGES), ["near", "far"] * 4))
    assert far.get_many(PAGES) == PAGES
    if backend == "django-redis":
        with near.lock("mutex", timeout=5):
            assert near.delete_pattern("page:*") == len(PAGES)
    near.set("last", 1, None)
    near.clear()
    assert far.get_many(["last", *PAGES]) == {}


def overfill(megabytes: int) -> None:
    near, far = caches["django near"], caches["django far"]
    near.set("popular", 1)
    for batch in range(megabytes):
        near.set_many({f"filler:{batch}:{number}": b"x" * 10_000 for number in range(100)})
        assert far.get("popular") == 1
    assert len(far.get_many([f"filler:0:{number}" for number in range(100)])) < 100
    near.clear()


def main() -> None:
    urls = dict(zip(["near", "far"], sys.argv[1:3], strict=True))
    settings.configure(
        CACHES={
            f"{name} {side}": {"BACKEND": backend, "LOCATION": url}
            for name, backend in BACKENDS.items()
            for side, url in urls.items()
        }
    )
    for backend in BACKENDS:
        try_one_key(backend)
        try_many_keys(backend)
    for megabytes in sys.argv[3:]:
        overfill(int(megabytes))


if __name__ == "__main__":
    main()
