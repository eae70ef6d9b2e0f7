# Keeps a Sidekiq server from dropping a job while its shard is full.
#
# Sidekiq takes a job away before it writes it to the retry set or to a queue, and gives up if that gets OOM.
# Here the write goes again as a script, which a shard takes up to its hard limit. Beyond that it waits for room.

require "redis"
require "sidekiq"

module SafeSidekiq
  RUN_ANYWAY = "#!lua flags=allow-oom\nreturn redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))"
  ADD_DATA = %i[lpush rpush sadd zadd].freeze
  # A namespace may come first.
  KEYS_OF_JOBS = /(\A|:)(retry|schedule|dead|queues|queue:.*)\z/

  # An OOM takes time, and puts the scheduler's jobs in doubt. So jobs are written by script for this long after one.
  FULL_SECONDS = 60

  class << self
    attr_accessor :full_until

    def now = Process.clock_gettime(Process::CLOCK_MONOTONIC)
  end
  self.full_until = 0

  def write(command) = super(SafeSidekiq.now < SafeSidekiq.full_until ? as_script(command) : command)

  def call(command)
    super
  rescue Redis::CommandError => error
    raise unless full?(error) && stores_job?(command)

    reply = insist([command], [error]).first
    block_given? ? yield(reply) : reply
  end

  def call_pipelined(pipeline)
    @replies = []
    super
  rescue Redis::CommandError
    commands = pipeline.commands
    raise unless @replies.size >= commands.size && commands.any? { stores_job?(_1) }

    insist(commands, @replies.last(commands.size))
  ensure
    @replies = nil
  end

  def read = super.tap { @replies&.push(_1) }

  private

  def full?(reply) = reply.is_a?(Redis::CommandError) && reply.message.match?(/\bOOM\b/)

  def stores_job?(command) = ADD_DATA.include?(command[0]) && KEYS_OF_JOBS.match?(command[1].to_s)

  # Sends again what has got OOM, and so was not applied. A transaction is refused whole.
  def insist(commands, replies)
    (0..).each do |tries|
      refused = replies.each_index.select { full?(replies[_1]) }
      break if refused.empty?

      SafeSidekiq.full_until = SafeSidekiq.now + FULL_SECONDS
      sleep 1 if tries.positive?
      refused = replies.each_index.to_a if commands.first == [:multi]
      process(refused.map { as_script(commands[_1]) }) { refused.each { replies[_1] = read } }
    end
    error = replies.grep(Redis::CommandError).first
    error ? raise(error) : replies
  end

  def as_script(command)
    name, key, *rest = command
    stores_job?(command) ? [:eval, RUN_ANYWAY, 1, key, name, *rest] : command
  end
end

Sidekiq.configure_server { Redis::Client.prepend(SafeSidekiq) }
