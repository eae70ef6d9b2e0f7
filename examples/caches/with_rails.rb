# Rails's Redis cache store. One region writes, and another checks.
#
#   ruby with_rails.rb NEAR_URL FAR_URL

require "logger"
require "active_support"
require "active_support/cache"
require "active_support/cache/redis_cache_store"

# By default the store takes any error for a miss, which would hide it here.
error_handler = ->(exception:, **) { raise exception }
near, far = ARGV.first(2).map { |url| ActiveSupport::Cache::RedisCacheStore.new(url:, error_handler:) }

def expect(found, wanted)
  raise "#{found.inspect} is not #{wanted.inspect}" unless found == wanted
end

expect(near.fetch("views/home") { "first" }, far.fetch("views/home") { "second" })
expect([near, far].map { |it| !!it.write("views/lock", 1, unless_exist: true, expires_in: 30) }, [true, false])
expect([near.increment("views/count", 5, expires_in: 30), far.decrement("views/count")], [5, 4])
near.delete("views/home")
expect(far.exist?("views/home"), false)

pages = (0...100).to_h { |number| ["views/page/#{number}", { number: }] }
expect(near.fetch_multi(*pages.keys) { |key| pages[key] }, pages)
expect(far.fetch_multi(*pages.keys) { raise "it was not cached" }, pages)
expect(near.delete_multi(pages.keys), pages.size)
expect(far.read_multi(*pages.keys), {})

near.write_multi(pages)
expect(far.read_multi(*pages.keys), pages)
near.delete_matched("views/page/*")
expect(far.read_multi(*pages.keys), {})

near.write_multi(pages.first(3).to_h, expires_in: 1)
sleep 1.5
expect(far.read_multi(*pages.keys), {})
near.clear
expect(far.exist?("views/lock"), false)
