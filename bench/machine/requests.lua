-- Requests for wrk, spread over 10,000 tags. After `--`, give "append" or "latest".
local requests = {}
local sent = 0

function init(arguments)
  local data = string.rep("x", 256)
  for i = 1, 10000 do
    if arguments[1] == "append" then
      requests[i] = wrk.format("POST", "/v1/records?tag=bench/http/" .. i, nil, data)
    else
      requests[i] = wrk.format("GET", "/v1/records/latest?tag=bench/http/" .. i)
    end
  end
end

function request()
  sent = sent + 1
  return requests[sent % #requests + 1]
end

function done(summary, latency)
  local errors = summary.errors
  print(summary.requests, summary.duration, latency:percentile(50), latency:percentile(99),
        errors.connect + errors.read + errors.write + errors.status + errors.timeout)
end
