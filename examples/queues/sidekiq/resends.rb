# Records each push that Sidekiq's Redis client sends again by itself, so that the trial of faults
# can tell a job that was pushed twice from one that was handed out twice.

require "redis"
require "set"

module Resends
  PUSHES = %w[lpush zadd]
  SENT = Set.new
  LOCK = Mutex.new

  # Sidekiq dates a job whenever it pushes it, so only the same call gives the same command.
  def write(command)
    words = command.flatten.map(&:to_s)
    name = words.last[/\w+-\d+-job/] if PUSHES.include?(words.first.downcase)
    record("resent", name) if name && !LOCK.synchronize { SENT.add?(words) }
    super
  end
end

Redis::Connection::Ruby.prepend(Resends)
