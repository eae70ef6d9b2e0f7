# Tries Sidekiq's other features, with the worker in another region than the client.

require "sidekiq"
require "sidekiq/api"
require "timeout"

BACKLOG = 10_000
Sidekiq.options[:poll_interval_average] = 1

class Note
  include Sidekiq::Worker
  def perform(key, value) = Sidekiq.redis { |redis| redis.rpush(key, value) }
end

class Doomed
  include Sidekiq::Worker
  sidekiq_options retry: 0
  def perform = raise("doomed")
end

class Slow
  include Sidekiq::Worker
  def perform = sleep(1000)
end

def notes(key) = Sidekiq.redis { |redis| redis.lrange(key, 0, -1) }

def wait_until
  sleep 0.2 until yield
end

def expect(found, wanted)
  raise "found #{found.inspect}, and not #{wanted.inspect}" unless found == wanted
end

def feature(name, &block)
  Timeout.timeout(120, &block)
  puts "ok #{name}"
rescue => error
  puts "FAILED #{name}: #{error.inspect}"
  $failed = true
end

def try_features
  feature "queues in strict order" do
    Note.perform_async("order", "default")
    Note.set(queue: "urgent").perform_async("order", "urgent")
    command = %w[sidekiq --require ./features.rb --concurrency 1 --timeout 1 --queue urgent --queue default]
    $worker = spawn({"REDIS_URL" => ENV.fetch("WORKER_URL")}, *command, out: :err)
    wait_until { notes("order").size == 2 }
    expect notes("order"), %w[urgent default]
  end

  feature "the scheduled set" do
    id = Note.perform_in(3600, "scheduled", "now")
    Sidekiq::ScheduledSet.new.find_job(id).add_to_queue
    wait_until { notes("scheduled") == ["now"] }
  end

  feature "the dead set" do
    Doomed.perform_async
    wait_until { Sidekiq::DeadSet.new.size == 1 }
    Sidekiq::DeadSet.new.retry_all
    wait_until { Sidekiq::Stats.new.failed == 2 }
  end

  feature "statistics" do
    wait_until { Sidekiq::Stats.new.processed == 5 }
    expect Sidekiq::Stats::History.new(2).processed.values.sum, 5
    expect Sidekiq::Queue.all.map(&:name), %w[default urgent]
    expect Sidekiq::ProcessSet.new.size, 1
  end

  feature "the web interface" do
    require "sidekiq/web"
    %w[/ /busy /queues /queues/default /retries /scheduled /morgue /stats].each do |page|
      response = Rack::MockRequest.new(Sidekiq::Web).get(page, "rack.session" => {})
      expect [page, response.status], [page, 200]
    end
  end

  feature "queueing, searching and clearing a backlog" do
    ids = Sidekiq::Client.push_bulk("class" => Note, "queue" => "unserved", "args" => Array.new(BACKLOG) { ["a", 1] })
    queue = Sidekiq::Queue.new("unserved")
    queue.find_job(ids.first).delete
    expect queue.size, BACKLOG - 1
    queue.clear
  end

  feature "scheduling a backlog" do
    Sidekiq::Client.push_bulk("class" => Note, "at" => Time.now.to_f + 3600, "args" => Array.new(BACKLOG) { ["a", 1] })
    expect Sidekiq::ScheduledSet.new.scan("Note").count, BACKLOG
    Sidekiq::ScheduledSet.new.clear
  end

  feature "a remote stop, which puts the running job back" do
    Slow.perform_async
    wait_until { Sidekiq::Workers.new.size == 1 }
    Sidekiq::ProcessSet.new.each(&:stop!)
    wait_until { Sidekiq::Queue.new.map(&:klass) == ["Slow"] }
  end
end

if $PROGRAM_NAME == __FILE__
  begin
    try_features
  ensure
    Process.kill("KILL", $worker) if $worker
  end
  exit !$failed
end
