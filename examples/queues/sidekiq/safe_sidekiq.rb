# Keeps a Sidekiq server from dropping a job while its shard is full.
#
# Sidekiq takes a job away before it writes it to the retry set or to a queue, and gives up if that gets OOM.
# Here the write goes as a script, which a shard takes up to its hard limit. Beyond that it waits for room.
# The scheduler's push also goes under WB.ONCE, and is repeated until a node has answered it.

require "digest"
require "redis"
require "securerandom"
require "sidekiq"

module SafeSidekiq
  RUN_ANYWAY = "#!lua flags=allow-oom\nreturn redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))"
  ADD_DATA = %i[lpush rpush sadd zadd].freeze
  HEARTBEAT_WRITES = %i[incrby hset hmset sadd].freeze
  DUE_PUSH = %i[sadd lpush].freeze
  # A namespace may come first.
  KEYS_OF_JOBS = /(\A|:)(retry|schedule|dead|queues|queue:.*)\z/

  # An OOM takes time, and puts the scheduler's jobs in doubt. So the scheduler and the heartbeat always write by
  # script, and workers do for this long after an OOM.
  FULL_SECONDS = 60

  class << self
    attr_accessor :full_until, :may_script

    def now = Process.clock_gettime(Process::CLOCK_MONOTONIC)

    # The server may be a Redis, or the user may have no scripts.
    def probe(connection)
      connection = connection.redis if connection.respond_to?(:redis)
      connection.call("WB.ONCE", SecureRandom.hex, "EVAL", "return 1", 0)
      self.may_script = true
    rescue Redis::CommandError => error
      self.may_script = !error.message.match?(/unknown command|NOPERM/)
    end
  end
  self.full_until = 0

  def write(command) = super(as_sent(command))

  def call(command)
    super
  rescue Redis::CommandError => error
    raise unless full?(error) && stores_job?(command)

    reply = insist([command], [error]).first
    block_given? ? yield(reply) : reply
  end

  def call_pipelined(pipeline)
    commands, @replies = pipeline.commands, []
    @moves_due_job = thread?("scheduler") && commands.map(&:first) == DUE_PUSH && commands.all? { stores_job?(_1) }
    begin
      super
    rescue Redis::CommandError
      raise unless @replies.size >= commands.size && commands.any? { stores_job?(_1) }

      insist(commands, @replies.last(commands.size))
    end
  rescue Redis::BaseConnectionError
    raise unless @moves_due_job

    sleep 1
    retry
  ensure
    @replies = @moves_due_job = nil
  end

  def read = super.tap { @replies&.push(_1) }

  private

  def error?(reply, pattern) = reply.is_a?(Redis::CommandError) && reply.message.match?(pattern)

  def full?(reply) = error?(reply, /\bOOM\b/)

  # An outage has outlasted the id of a WB.ONCE. A job had better run twice than never.
  def lapsed?(reply) = error?(reply, /held or retried for longer/)

  def repeat?(reply) = full?(reply) || (@moves_due_job && (lapsed?(reply) || error?(reply, /\A(TRYAGAIN|UNKNOWN)/)))

  def thread?(name) = SafeSidekiq.may_script && Thread.current.name == name

  def stores_job?(command) = ADD_DATA.include?(command[0]) && KEYS_OF_JOBS.match?(command[1].to_s)

  # Sends again what has got OOM, and so was not applied, or is under WB.ONCE. A transaction is refused whole.
  def insist(commands, replies)
    (0..).each do |tries|
      refused = replies.each_index.select { repeat?(replies[_1]) }
      break if refused.empty?

      sleep 1 if tries.positive?
      SafeSidekiq.full_until = SafeSidekiq.now + FULL_SECONDS if replies.any? { full?(_1) }
      refused = replies.each_index.to_a if commands.first == [:multi]
      again = refused.map { lapsed?(replies[_1]) ? as_script(commands[_1]) : commands[_1] }
      process(again) { refused.each { replies[_1] = read } }
    end
    error = replies.grep(Redis::CommandError).first
    error ? raise(error) : replies
  end

  def as_sent(command)
    return as_script(command) if thread?("heartbeat") && HEARTBEAT_WRITES.include?(command[0])
    return command unless stores_job?(command)
    return as_one_push(command) if @moves_due_job && command[0] == :lpush

    @moves_due_job || SafeSidekiq.now < SafeSidekiq.full_until ? as_script(command) : command
  end

  def as_script(command) = [:eval, RUN_ANYWAY, 1, command[1], command[0], *command[2..]]

  # `unique_pushes` does not screen a script. Sidekiq dates each push, so only a re-send has the same digest.
  def as_one_push(command) = ["WB.ONCE", Digest::SHA256.hexdigest(command.join(" "))[0, 32], *as_script(command)]
end

Sidekiq.configure_server do |config|
  Redis::Client.prepend(SafeSidekiq)
  config.on(:startup) { Sidekiq.redis { SafeSidekiq.probe(_1) } }
end
